# Two faults, and one copy's time

## Problem

Seeds 35 and 178 of `two_faults` missed P4: with two holders a stage, two copies of 12.5 s ran in series. They were no rare
cases. Of the first 160 seeds with two holders, several stages and such copies, 38 missed it.

The leader looked only at the votes for the next step, one stage at a time, and not at all during a copy. A holder that fails after its
vote shows nothing until that step commits.

## Options

| Option | Verdict |
|---|---|
| Shorter timeouts between the two copies | Not built. Two copies and three steps leave about 1 s for two detections |
| Act on each report, such as unreachable neighbors | Not built. A faulty processor and a stalled disk give no report |
| A third holder for every stage during a copy | Not built. Two spares do not cover four stages |
| Run the waiting step once more | Chosen. It tests every holder's processor, disk and links, with the votes that exist anyway |

The step runs again only if another stage has exactly two live holders.

## Each change

Misses among those seeds, in the simulator. Each row includes the rows above it.

| Change | One shard | With shards |
|---|---|---|
| None | 38 of 160 | |
| The rerun. Once every stage has a vote, each that lacks its second gets a learner | 11 of 160 | |
| A quarantine ends the stage's request for a further holder, as it did with shards. It had taken the other stage's learner | 5 of 200 | 4 of 80 |
| The five below, which were not measured apart | 0 of 200 | 1 of 100 |

- The request ends in the pass that quarantines, and not in the next.
- A stuck stage takes one server at a time. Two stages had taken both learners from each other every 4 s.
- A tie runs twice, and then waits for the copy. With four shards on two holders, the reruns' streams had stretched a copy to 32 s.
- A new leader trims no stage before its first commit. It had cancelled the learner that its predecessor added.
- A missing vote counts only while every stage has one. My first rule counted from the last quorum, and blamed healthy stages in slow reruns.

The last miss was a learner whose disk stalled. Its received chunks counted as progress, and now only written ones do.

On new seeds, 0 of 160 then missed P4 with one shard, and 2 of 100 with shards. In one, a tied stage's third holder did not vote, and the stage
never got a fourth. In the other, the stuck stage took a holder that had just become slow. Both have a rule and a test.
