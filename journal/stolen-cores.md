# Threads that lose their CPU

## The problem

Two slow servers of a fleet run computed four-thread passes at a quarter of the median speed, but ran four independent processes at 0.7 to
0.8 of it. A pass of the dense block had eleven parallel loops of 0.05 to 1 ms. The pool already handed out tasks dynamically, but a thread
that is preempted nearly always holds one, so the other three spun until it came back. If each CPU is there 75% of the time, all four are
there 32% of the time. The worker's own process and the kernel's network code preempt the same threads.

```
taskset -c 0-3 python -m benchmarks.holder 'OLD/src forecaster' forecaster --microbatch 32 --interference none worker busy-loops steal-one steal-all
```

`worker` is a process with 0.3 ms bursts that uses up to half a core. `busy-loops` are on two of the four CPUs. `steal-one` takes half of one
CPU in slices of 3 ms, and `steal-all` a quarter of each. Both imitate a hypervisor: the bursts have real-time priority, and the threads cannot migrate.
The host was a Zen 5 virtual machine at load averages of 20 to 80, which at times lost a fifth of its own time, so variants alternated after each step.

## The design

**A thread repeats an overdue task.** A pass is a list of phases. A thread that finds no unclaimed task runs one again that has taken twice
as long as the fastest of its list. Every task stores only final values, and nothing overwrites its inputs, so a thread that wakes up later
stores the same bytes again. That needs no commit protocol and no copy. It did need partial sums on the stack, and separate buffers where GELU's
gradient and the residual additions had worked in place. Fusing GELU with quantization, and chaining two products, left six phases.

**A call returns without the preempted threads.** Their buffers stay allocated until they have finished. Every ordinary parallel loop first waits
for them, and all writers of packed weights are such loops. A user's model may write to a product's output, so its products keep the last barrier.

Steps of 2,048 tokens in microbatches of 32, in ms, as medians of four and the range. All three versions gave equal digests.

| Interference | Ideal | Before | Repeated tasks | And no barrier at the end |
|---|---|---|---|---|
| None | | 718 (699 to 865) | 729 (698 to 829) | 774 (693 to 832) |
| Worker | 820 | 853 (809 to 931) | 776 (745 to 882) | 810 (769 to 880) |
| Busy loops | 960 | 1,342 (1,223 to 1,602) | 1,287 (904 to 1,426) | 1,321 (1,194 to 1,465) |
| Half of one CPU stolen | 820 | 1,282 (1,138 to 1,302) | 966 (946 to 1,146) | 900 (872 to 978) |
| A quarter of each stolen | 960 | 1,624 (1,579 to 1,659) | 1,323 (1,278 to 1,364) | 1,177 (1,168 to 1,230) |

The last column allocated its scratch memory for each pass. Once it reused that, 25 undisturbed rounds of 512 tokens took 271, 269 and 274 ms.
Later, on a busier host and with [the other changes](holder-roofline.md), the five rows' steps took 0.95, 0.81, 0.85, 0.65 and 0.47 of their earlier time.

## What remains

- **The calling thread.** Only it can run Python, so a pass cannot end while it is preempted.
- **Sums, the update and the packing for weight gradients** keep their barriers, and took 1.8 to 1.9 times as long with a quarter of each CPU stolen.
- **Busy loops are a matter of shares, as far as I can tell.** Six threads on four CPUs are balanced for the kernel if two of ours sit on each free CPU, which gives
  two cores and the measured 1.8x. Pinning would take more, and [has other costs](int8-products.md).

## Do spinning threads delay the worker?

Little. A process that woke every 2 ms for 0.2 ms beside a holder waited 0.23 to 0.27 ms for a CPU on average. The median was 0, and the 99th percentile 3.2 to 3.9 ms.
A time slice of 0.1 ms for that process gave 0.30 to 0.37, one of 0.5 ms gave 0.15 to 0.19, and 20 ms for the executor's threads gave 0.14 to 0.17 with a longer tail. None was kept.
Pool threads spin for 5 to 9% of a step, and yield every 0.1 ms. So the larger cost went the other way, from the worker to the passes.

## Options that were not built

- **One microbatch for each thread** has no barrier, but makes each of the 46 hops four times as long.
- **Moving the preempted thread to a waiting one's CPU** cannot help against a hypervisor.
- **A signal that aborts the overdue task** gives no guarantee that its next store comes after the signal.

## A test that could not fail

The first test trained a small pipeline with eight threads on one CPU. It still passed when a pass reused the buffers of a running task, because products
took nearly all the time, and they write to no shared scratch memory. With narrow layers and back-to-back passes, that mutation failed four runs of four.
