# A prefetched input missed an import that replaced its table

An independent tester (a model) found that `import_table(replace=True)` did not report its change to prefetched inputs. It now does. Test: test_prefetch_after_import.py.

**Earlier bug of this kind:** [A prefetched input missed its own trainer's restore or put](bug-prefetch-misses-own-write.md).
