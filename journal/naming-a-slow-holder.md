# Naming a slow holder in the status

**Problem.** With two holders a stage, one that was stopped and continued made steps ten times as long. The status said "Healthy", and
`slowest_stage`, which compares compute times, named healthy servers. The dashboard's chart had the time between commits, which the feed sets.

The trial: two stages of two holders on real processes, a batch every 0.7 s, and one holder stopped for 0.55 s of every 0.63 s, for 30 s.
The dashboard was read in Chromium every 6 s. Each option ran once, and the second beside other load on the same three cores.

| Option | Samples that named the holder |
|---|---|
| Show the holders that placement replaces because they delay *every* commit for 10 s | 0 of 5. Some batches arrive just as the holder runs, which restarts the 10 s |
| Count, in windows of 10 s, the commits that waited for each holder, and report one that half of them waited for | 4 of 5. The first sample precedes the end of a window |

The first was the wrong guess: a rule for replacing a server needs stronger evidence than one for naming it.

A slow holder also delays its replica in the other stages, whose vote can be later than its own. So the candidates are ranked by their wait plus
their own lost time: their busy time beyond the stage's fastest, and the gaps in their heartbeats. Only one is named.

**With several shards on a holder,** no wait counted at first, since commits always wait for the holder with the most shards. Counting all waits would still have missed a holder that was 25 times slower: the other voter needs its pieces,
so the wait was 0.70 s of a 1.22 s step, under the limit of two thirds. A wait of a third of a step now counts if the voter's time for equal work is twice that of its stage's fastest holder.
Without that comparison, one of three equal holders was named. With any wait over 0.1 s, a holder was named for 0.13 s of a 2.4 s step on real processes.

It is a notice, since an uneven fleet without spares can have such a holder for good, and `status --check` should then pass.

**A step's own time** is not in the commit record, and adding it would change the log's format. Each coordinator already measures it for the stall
events, so it keeps the last 65,536 in memory. They outlive a failover, but not a restart of the new leader's process.
