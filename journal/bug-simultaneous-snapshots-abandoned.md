# Simultaneous exports abandoned each other

**Found by** an independent tester (a model).

**Symptom.** Of 128 simultaneous exports on a healthy cluster, 119 failed with "the snapshot was abandoned 3 times".

**Cause.** A snapshot must be sealed within 1 s, but its seal waited in one queue behind all the other creations.

**Fix.** The catalog's queue serves the steps of running operations first. New creations wait meanwhile, so few snapshots are unfinished at a time.

**Cost.** A client's command can be overtaken by the steps of the operations that started before it.

**Test.** The scenario `ExportSnapshot.SimultaneousCreationsAllSucceed`.

## Open: a slow etcd

The seal needs several consecutive requests to etcd within the 1 s for which writes may pause. In the simulator, with two groups and a uniform delay per request:

| longest delay | one snapshot | abandoned of 128 | the same, if no creation starts while another is unsealed |
|---:|---|---:|---:|
| 100 ms | succeeds | 0, in 124 s | 0, in 107 s |
| 200 ms | succeeds | 48 | 15 |
| 300 ms | abandoned | 120 | 101 |

The last column's change was not kept: it polls etcd, and cannot do better than a single snapshot. Only a longer write pause would. `ExportSnapshot.ACreationSucceedsWithASlowEtcd` is expected to fail.

**Later bugs of this kind:**

- [`create_snapshots` failed long before its timeout](bug-snapshot-fails-before-timeout.md)
