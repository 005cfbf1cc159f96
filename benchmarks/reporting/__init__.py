"""The modules of benchmarks/report.py."""
