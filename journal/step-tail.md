# From the last backward pass to the next forward pass

## Problem

In a traced step on 240 machines (four shards, int8, 2 bits, 2,048 tokens), stage 0's shards ended their backward passes 176 ms
apart. From the last one, the next step was 520 ms away, although that holder's 35 MB need 290 ms of its link:

- Its first piece waited 27 to 33 ms for a whole layer's product, and later products left gaps of 40 ms on the link.
- It sent each sum as soon as it could. So its last piece was last in the queue, and still had to be added and broadcast.
- The update followed the last sum, and took 71 to 330 ms (median 123).

## Changes

Times are for a reference stage with 768 tokens, on four cores of a host with load averages of 100 to 140, so only large ratios
mean anything. The state digest after twelve steps was the same before and after the first three changes.

| Change | By itself |
|---|---|
| One native pass decodes, updates, hashes and quantizes, with streaming stores: 2.2 GB of memory traffic instead of 3.1, and no GIL | A whole update took 62 to 99 ms in two runs, and 112 to 285 (median 240) in the run between them. With one shard, under more load, the medians were 193 and 350 |
| A holder that has computed its pieces updates each slice when its sum arrives | `apply` took 12 to 26 ms. Once the update's threads also hashed the chunks and updated the rows that two slices share, 3 to 9 ms. The loads take 140 to 210 ms instead of 7, while the holder would be waiting |
| Each piece is computed from the packed operands, and encoded in the cache | The first piece took 9 to 14 ms instead of 21 to 41. All pieces took as long as before, within the noise. A pinned holder needs no 330 MB gradient buffer |
| Sums trail pieces by half of the slices, and loads follow all pieces | 47 ms in the model below |

The early update must guess the clipping divisor, which depends on all stages. It guesses 1, and writes only the spare image and
the int8 weights, so a wrong guess costs the whole update and nothing else. In the logs of the 240-machine runs, about one step in ten
was clipped. A holder stops guessing while most of its last seven steps were. Sending the norm ahead of the sums would also
serve those jobs, but needs another message and a vote on it.

A fluid model of four links, with fair sharing, 7 ms of delay and the trace's start times, gave these ms from the last holder's
start to the last sum:

| All pieces take | Sums first | Trailing by a quarter | **By half** | Pieces first |
|---|---|---|---|---|
| 80 | 349 | 323 | 299 | 299 |
| 130 | 354 | 334 | 307 | 307 |
| 200 | 360 | 358 | 343 | 366 |
| 400 | 500 | 520 | 522 | 563 |

Twice as many slices gained at most 18 ms more. `benchmarks/exchange_links.py --sum-lag` gave medians of 431, 407 and 494 ms for 0, 0.5
and 1, but the host's load changed more than that between runs.

## On separate machines

One traced step with two stages, four shards and 1,536 tokens a shard, as medians of 16 holders: pieces 282 ms, sums 33, loads 131 and
`apply` 6. In stage 0, the two replicas voted 445 to 600 ms after their last backward pass. There is no run of the old code at this size.

At that size the executor, and not the link, bounds the tail. A slice takes 11 to 12 ms there. One free core takes 24, and
its product runs at 90% of the int8 peak. So the four virtual cores give about two, while they also run the exchange.

## Wrong guesses

- I expected the product with encoding to halve the pieces' time. On one core, a 10,496 x 2,624 gradient took 93 to 110 ms
  instead of 99 to 115: the product and the codec are compute-bound here.
- The first early update hashed shared chunks on Python's thread pool, and left 20 slices' edges to `apply`.

## Estimated, and not built

| Design | Estimate |
|---|---|
| Eight reducers, with each sum's second computation after the update | 1.25 instead of 1.5 gradients a link, or 48 ms. The commit would come later |
| Peers forward the last holder's sums | About 50 ms if it is 80 ms behind all others, and a loss of 30 ms if none is late |
| Pieces from the other replica when a source is slow | Little: racing takes the total from either replica, and the commit needs the slow holder's shard anyway |

Holders that reduce nothing download 6 MB from each reducer after the exchange. The update used to hide that. In stage 0 it now
shares the link with the first activations for about 50 ms.
