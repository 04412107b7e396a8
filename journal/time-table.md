# Where the time goes on 240 machines

## The question

One host cannot run 240 holders of 1 GB at their real speed, so only separate machines can answer: at 8,192 tokens a step, which share of
a step do machines compute, send, write or wait, which are last and why, and how far is the step from the hardware's limit?
