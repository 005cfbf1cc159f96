# Many small lookups make large ones time out

**Found by** an independent tester (a model).

**Symptom.** With `simplex7`, a read budget of 500 and a timeout of 10 s, 4 clients looked up 2,500 ids and 20 clients 32 ids. One lookup of every client takes 3 s, which
meets the manual's condition. Still, 9 to 12 of 12 large lookups failed, at 76 to 82% goodput. 0.5.0 fails all 12.

**Cause,** from reading. Tokens are shared by plan, so each small client completes many lookups during one large one, and the servers' backlog keeps the large clients' windows small.

**Open.** No fix was tried. It needs another way to share tokens, and each [earlier change](bug-short-timeouts-waste-tokens.md) of that kind starved some other load.
No row is lost or wrong. `ManySmallLookups.LetLargeOnesFinish` is expected to fail.
