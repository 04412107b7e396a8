# Coordinators that forget

## Problem

Host 2 was down while hosts 1 and 3 acknowledged 20 batches and a revocation. Host 3 then returned from an old
image, with its etcd member, while host 1 was down. Hosts 2 and 3 were a majority that had never heard of
those batches, and gave their steps to others. `log verify` passed.

Two other faults had the same root, which is that only the store knew what had been accepted. A lost store ended
the job. And `log resubmit` guessed from the files in `pending/`, where a deposed leader's batch looks like an
accepted one.

## Options

All but the last two were compared on paper.

| Option | Why not |
|---|---|
| Name pending files by producer and sequence, and keep settings in a file | One mechanism for each kind of data, and a file written before the transaction cannot say whether it applied |
| Copy the store to the coordinators in the background | A lost store then loses the last acknowledgements |
| Write the copies in parallel with the store | Saves a round trip, but a copy that is one transaction ahead no longer proves that the store is behind |
| A restarted coordinator waits for all others, as in Viewstamped Replication's recovery | One dead host and a power loss stop the job |
| Compare term, head and tail only | A rolled-back job takes the next term, and then looks newer than the history that it lost |
| A majority of copies for each transaction, and a worker's witness for replies only | Built first. See below |
| A transaction needs all copies, or a majority and one worker (chosen) | |

The first version let a transaction take effect at a majority, and held only the client's reply for a witness. With
all workers and one coordinator down, a transaction could then take effect with no witness. After a rollback the
other two went on without it, and the third, on its return, stopped the job for good over something that no client
had been told. Commits had no witness either. Moving the wait into the transaction removed both, and the API's
special case.

With copies, a takeover and a rebuild are the same operation: write the candidate's copy with a new term. The store
can now grant a term twice, so the copies vote as in Raft. The store's incarnation keys became redundant, and are gone.

A witness comes from a server in a street cabinet, and stops the job, so it carries a keyed tag.

## What failed

- The copy was one appended file. With all coordinators' disks full, which happens to all at once since their logs are
  equal, no transaction took effect, and so no command worked. A simulator scenario found it. Two files are now
  overwritten in turn, and never shrink.
- Reads that confirm the term queued behind writes. A write can now wait for a majority indefinitely, so they no longer do.
- A starting coordinator that missed a peer counted as soon as it had heard most workers. In 1 of 3,000 seeds (1145), a power
  loss left the last witness on one worker, which returned 0.4 s after most others. It now waits 2.5 s for the rest.
- A candidate checked for a peer with a newer copy only before its takeover. If such a peer returned during it, and was needed for the
  majority, the term never started and never ended. The sweeps missed that, since they healed every fault before requiring progress.
- A forgetful majority took a term that no worker witnessed. Its empty write then outranked the complete copy for good (seed 2001).
  A copy now gives up writes without effect for one that it misses.
- After the old image had led etcd, the member with the newer log stayed out in six of seven runs, and the job continued on
  the other two. One that rejoins may serve other contents, so the leader sends its whole copy to a follower that stays behind.
- A job without members first waited for every coordinator or a worker, since two emptied hosts look like a new job. A new job then
  no longer started with a majority alone. It now does after 10 s.

## A diverged etcd member

In three of five audit runs, the member with the newer log did rejoin. It had applied entries that the others lacked, so every later
compare failed there: it stayed at revision 612 while they reached 1496. It served linearizable reads, which was our definition of
healthy, and two coordinators won term 10. The wrong guess was that a linearizable read shows current contents. It shows only that the
member has applied the log up to an index.

| Option, compared on paper | Why not |
|---|---|
| A revision below one that a majority returned earlier | Misses an equal or higher revision, and reports every member after a rebuild |
| etcd's periodic corruption check | It compares with etcd's leader, which can be the diverged member, and its alarm stops all members |
| Send each read to a majority | A remote round trip in each read, and a write's result still comes from one member |
| Compare the guard keys of each pair of members, at the higher of their revisions (chosen) | |

A store client compares before it selects a member, and each second after that, since an idle client sees no failure when its member
restarts. With one member down and two that differ, neither is used or called diverged. Damage to a data key alone is not detected.

## Answers of a deposed leader

Acknowledgements already needed a majority of copies. Two other answers did not:

- A drain's status had no confirmation at all. With real processes and an intact etcd, a leader that was cut off said "released" after
  its successor had acknowledged the uncordon.
- In the simulator, a store that was restored to the deposed leader's last write confirmed its term.

"Released" and "safe to stop" now wait until a majority of coordinators confirms the term. Other reads still ask only the store,
so that `status` and `log copy` work without a majority of coordinators. They are stale only on a leader that is cut off from every
node that knows its successor, while the store is rolled back into its term.

## Cost

Median milliseconds from a submission to its acknowledgement, and to its commit: 150 small batches, three coordinators on
etcd, one host with a load average of 40 to 60 from other work. Runs alternated.

| Run | 0.1, all up | Now, all up | 0.1, one down | Now, one down |
|---|---|---|---|---|
| 1 | 21.7, 74.9 | 23.9, 80.3 | 25.6, 81.0 | 24.9, 74.9 |
| 2 | 13.4, 39.9 | 14.1, 44.8 | 12.6, 39.4 | 17.6, 49.5 |
| 3 | 11.9, 36.5 | 20.5, 73.5 | 15.1, 50.1 | 25.3, 82.2 |

The load varies more than the versions differ. By construction a transaction gains one round trip and one sync, and
two of each while a coordinator is down. Holders compute the next step meanwhile.

## A torn entry of the only coordinator

A coordinator without peers skips a log entry that it cannot rebuild. With the copy of the store, it knew the head before it had
loaded the commit records, and so skipped a torn entry whose batch it still had. It now waits for the records.
