# A leader whose large packets were lost was not replaced

**Finder:** an independent tester (a model).

**Symptom.** With the leader's packets above 1,400 bytes dropped, every lookup of 512 rows failed for 45 s, beside a healthy standby.

**Cause.** Standbys judge a leader by its heartbeats, which are small.

**Fix.** A client that gets no replies disconnects, which starts a check by `MtuMonitor`: a small and then a padded probe to five servers. Only a quick
reply to the first without a reply to the second counts, three times at the same majority, so that load does not. The leader then reports `kBlocked`,
and a standby takes over only if its own padded probes pass. A fault at a client, at the servers or at every coordinator therefore changes no leader.

If the packets to the leader are lost too, the client's FIN waits behind its request, and another tester saw no takeover for 35 to over 60 s. So a client
also says in its first view request that its last connection was silent, which starts the check.

**Failed attempt.** A check for each new client also ran at the start of every job, and one seed of `ResourceOverload` failed with it.

**Cost.** Up to five connections and 50 kB per second while clients disconnect. In the tester's case, lookups now wait for up to 10 s. A client of 0.5.0 reports no silence, and
a standby of 0.5.0 takes over without checking its own link. A standby that loses large packets does not replace a leader that cannot reach etcd.
The loss of only incoming large packets is not detected: servers have no large reply to a probe. It is a known issue.

**Later.** The check of [slow leaders](fast-takeovers.md) has replaced `MtuMonitor`, and covers both directions.

**Tests:** the `LeaderMtu` scenarios.
