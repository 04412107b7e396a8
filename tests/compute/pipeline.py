"""Runs all stages of a job in one process, as workers would."""

import safetensors.torch

from livestage.compute.executor import TorchStageExecutor
from livestage.protocol.batches import encode_batch
from livestage.protocol.digests import compute_secure_digest, compute_stream_digest
from livestage.protocol.records import LossMode, Reduction, StageResult, StepPlan, StepSpec
from livestage.protocol.schedule import iterate_passes
from livestage.storage.snapshots import write_snapshot


def misalign(payload):
    """Return `payload` as it arrives from the network: unaligned and read-only."""
    return memoryview(b"\0" + bytes(payload))[1:]


class LocalPipeline:
    def __init__(self, job, loss_mode=LossMode.WHOLE_BATCH):
        self.loss_mode = loss_mode
        self.job = job
        self.step = 0
        self.executors = [TorchStageExecutor(job, stage) for stage in range(job.stage_count)]
        self.digests = [executor.initialize() for executor in self.executors]

    def create_spec(self, batch, learning_rate_scale=1.0, is_skipped=False):
        row_count = len(next(iter(batch.values())))
        count = 0 if is_skipped else min(row_count, self.job.microbatch_count)
        digest = compute_secure_digest(encode_batch(batch))
        plan = count if self.loss_mode is LossMode.MICROBATCH_MEAN else StepPlan(count, self.loss_mode)
        return StepSpec(self.step + 1, digest, row_count, plan, learning_rate_scale)

    def run_passes(self, spec, batch):
        """Return the total, and the forward and backward streams at each boundary and both ends."""
        stages = list(enumerate(self.executors))
        count = spec.microbatch_count
        for stage, executor in stages:
            executor.begin_step(spec, misalign(encode_batch(batch)) if stage in (0, len(stages) - 1) else b"")
        forward = [[b""] * count for _ in range(len(stages) + 1)]
        backward = [[b""] * count for _ in range(len(stages) + 1)]
        for is_forward, index in iterate_passes(spec):
            for stage, executor in stages if is_forward else reversed(stages):
                if is_forward:
                    forward[stage + 1][index] = executor.forward(index, misalign(forward[stage][index]))
                else:
                    backward[stage][index] = executor.backward(index, misalign(backward[stage + 1][index]))
        total = Reduction()
        if count:
            backward[-1].append(total.encode())
            for stage, executor in reversed(stages):
                total = total.add(executor.finish_backward())
                backward[stage].append(total.encode())
        return total, forward, backward

    def run_step(self, batch, **options):
        self.spec = self.create_spec(batch, **options)
        total, forward, backward = self.run_passes(self.spec, batch)
        self.digests = [executor.apply(total) for executor in self.executors]
        self.results = tuple(
            StageResult(
                *map(compute_stream_digest, (*forward[at : at + 2], backward[at + 1], backward[at])), digest
            )
            for at, digest in enumerate(self.digests)
        )
        self.step += 1
        return total

    def export(self, path, full_state=False):
        write_snapshot(path, self.step, [executor.capture() for executor in self.executors], full_state)
        return path

    def load_weights(self, directory):
        return safetensors.torch.load(self.export(directory / "weights.safetensors").read_bytes())
