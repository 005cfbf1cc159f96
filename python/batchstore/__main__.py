"""`python -m batchstore` runs the `batchstore` command."""

from batchstore._command import main

main()
