# A drain released the learner for which commits waited

The independent test of the core found it. One of two holders had crashed, and the only spare was copying. Its drain and the dry run exited with 0, the copy was discarded, and commits did not resume.
A draining learner without a finished copy became a spare at once, and the forecast considered only holders.
A live learner now stays until its stage has holders on two other servers, and is promoted if it finishes first. The forecast covers it, and it does not count against the limit of concurrent learners.
`tests/simulation/test_draining_learners.py` shows it.
Such a learner's SIGTERM now takes up to `drain_timeout_s`, as a holder's does.
