import pytest


@pytest.fixture
def table(create_table):
    return create_table(unwritten_rows="random", initial_scale=1)
