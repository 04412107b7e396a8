# One history

## Problem

A starting coordinator [waited for workers](store-copies.md), but a timeout ended that wait. An audit with real processes
found four results:

| Boot order | Result |
|---|---|
| All coordinators from old images, before the workers | They acknowledged 30 batches, which the advised repair discarded |
| Empty coordinators and spares, before the holders | The job restarted at step 0, and advised emptying the holders |
| Two empty coordinators, before the intact one | Their empty term's witness blocked it permanently |
| An empty follower beside a spare with a false witness | It had no key, and forwarded the witness. Its peers stored it |

The wrong guess was that hearing every coordinator is evidence. Their hosts are imaged and restored together.

## Options

They were compared on paper.

| Question | Option | Why not |
|---|---|---|
| When does a coordinator count? | A longer timeout | Moves the fault to a slower boot |
| | After every worker | One reclaimed server stops the job, against P4 |
| | After most members, with any disks | Emptied members outvote the one that has the witness |
| | After a worker of each stage, or most members whose disks are not empty (chosen) | |
| How does an empty history yield? | Issue no witness for a membership change | A majority could then forget a promotion or a release, with no second history involved |
| | Coordinators compare their lineages | After the operator has restored the newest disks, only workers remember the other history |
| | The witness names the last acknowledged transaction (chosen) | |
| What does a worker's unverifiable witness do? | Stop the job | One faulty cabinet server could then do that |
| | Block a new job, and be a critical condition in any other (chosen) | |
| What happens to an abandoned coordinator? | It truncates its log and rejoins | That log can be the last copy of acknowledged batches |
| | The operator renames its directory, and `carry-over` reads it (chosen) | |

The delays of 2.5 s and 10 s remain, but start only once the evidence suffices. They let the only witness of the last transaction boot.

An operator's choice is a list of abandoned terms in the lineage. It cannot be a position, since the chosen coordinator does
not know where the other history ends. One entry [covers all lower terms](bugs/spare-returns-after-history-choice.md). A worker that returns later, from a higher term than any that was reported, needs a second choice.

## What each rule gains

Each was removed alone from the new code, in 50 seeds of the simulator's `boot_order` profile.

| Change | Seeds that fail |
|---|---|
| None | 0, and 0 of 450 further seeds |
| A coordinator counts after 10 s | 10: eight forget a transaction, and two violate P6 |
| A copy without a key stores witnesses | 14, by the invariant of `StoreCopy`, which also fires for a true witness |

## Cost

- A new job with one absent worker needs `livestage start`.
- Coordinators that restart while all workers are down accept no batch and serve no log. `status` gives only their reasons.
- Three formats have a new version: the witness, the store and its copy.

## What failed

The first `boot_order` profile failed 34 of 60 seeds by P4. The four that were traced had lost data for good. One cause was
a current store beside coordinators that had all lost the queued batches. Another was the simulated operator, who did not restore
a stage whose holders the leader had demoted. A third appeared next: it restored disks over a job that had already continued.
The profile now keeps every batch on a current disk.

It leaves out the orders in which the first nodes are a complete old or empty fleet, since those look like a fleet that was
only switched off. `test_histories.py` covers what follows them.
