"""Keys and comparisons for the tests of keyed tables."""

from typing import Any

import numpy as np

EDGE_KEYS = [0, 1, 2**36, 2**36 + 1, 2**63 - 1, 2**63, 2**64 - 1]


def generate_keys(count: int, seed: int = 0) -> Any:
    """Returns distinct uint64 keys. With seed 0, they begin with EDGE_KEYS."""
    keys = np.random.default_rng(seed).integers(2**64, size=count, dtype=np.uint64)
    if seed == 0:
        keys[: len(EDGE_KEYS)] = EDGE_KEYS[:count]
    return keys


def make_dict(keys: Any, rows: Any) -> dict[int, list[Any]]:
    return dict(zip(np.asarray(keys).astype(np.uint64).tolist(), np.asarray(rows).tolist(), strict=True))


def scan_to_dict(table: Any, **options: Any) -> dict[int, list[Any]]:
    pairs = [
        pair
        for keys, rows in table.scan(**options)
        for pair in zip(keys.tolist(), rows.tolist(), strict=True)
    ]
    assert len(dict(pairs)) == len(pairs), "the scan has repeated a key"
    return dict(pairs)
