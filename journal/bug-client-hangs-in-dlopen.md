# A client hung in the static initializer of a loaded library

**Found by** an independent tester (a model), who tried to break the [fix of `exit` in a callback](bug-exit-in-callback-stores-freed-memory.md), which caused it.

**Symptom.** `dlopen` of a library with a global `Table` never returned.

**Cause.** Each I/O thread began by registering the destructor of a `thread_local`, for which glibc takes the loader's lock. The loading thread held that lock, and waited for the I/O thread.

**Fix.** The thread registers it just before it first runs a callback of the application. Only such a callback can call `exit` there.

**Open.** An initializer that waits for a call with `on_complete` still hangs, which it did not with 0.5.0. No other hook runs at `exit` before all static destructors,
and without the hook, an exit can store freed memory, which is worse.
A second tester (a model) showed that the fix moved the wait for the lock to the client's first callback. A blocking call in an initializer hangs behind that callback,
and an unrelated `dlopen` of 2 s delayed a lookup with a timeout of 0.5 s to 1.9 s. The fix stays, since without it every global `Table` of a loaded library hangs.

**Tests.** `ClientExit.TheInitializerOfALoadedLibraryCanUseAClient` hung without the fix. `TheInitializerOfALoadedLibraryCanAwaitACallback` and `CanBlockBehindACallback` are expected to fail.
