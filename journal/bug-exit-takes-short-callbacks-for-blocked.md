# An exit took a series of short callbacks for a blocked one

**Found by** an independent tester (a model), who tried to break the [fix of `exit` in a callback](bug-exit-in-callback-stores-freed-memory.md), which caused it.

**Symptom.** A static client had 40,000 callbacks of 0.1 ms to run at its destruction. Most never ran, and a destructor that waited for them hung.

**Cause.** After 1 s, the exit suspended the client if any callback was running at that instant.

**Fix.** It suspends the client only if no callback has started during that second.

**Test.** `ClientExit.InsideACallbackLetsAStaticClientRunManyShortCallbacks` fails without the fix.
