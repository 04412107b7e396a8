"""Runs all stages of a job in one process, as workers would."""

import safetensors.torch
from msgspec.structs import replace

from livestage.compute.delay.executor import DelayedExecutor
from livestage.compute.executor import TorchStageExecutor
from livestage.legacy.executor import LegacyStageExecutor
from livestage.protocol.batches import encode_batch
from livestage.protocol.digests import compute_secure_digest, compute_stream_digest
from livestage.protocol.hash_seed import get_process_hash_seed
from livestage.protocol.records import LossMode, Reduction, StageResult, StepPlan, StepSpec
from livestage.protocol.schedule import create_plan, get_shard_microbatches, iterate_passes
from livestage.protocol.shards import join_output_digests
from livestage.storage.snapshots import write_snapshot


def misalign(payload):
    """Return `payload` as it arrives from the network: unaligned and read-only."""
    return memoryview(b"\0" + bytes(payload))[1:]


def create_executor(job, stage, **options):
    """A job without the current `compute_version` gets the executor that repeats its release's steps."""
    if job.update_delay:
        return DelayedExecutor(job, stage, **options)
    return (LegacyStageExecutor if job.needs_upgrade else TorchStageExecutor)(job, stage, **options)


class LocalPipeline:
    planned_state_bytes = 16 << 20
    """Gives small models several slices for each shard."""
    layouts = ((),)
    """The steps have these shard sizes in turn."""
    keeps_revision = True

    def __init__(self, job, loss_mode=LossMode.WHOLE_BATCH, min_microbatch_rows=1):
        self.min_microbatch_rows = min_microbatch_rows
        self.loss_mode = loss_mode
        self.job = job
        self.step = 0
        self.executors = [create_executor(job, stage) for stage in range(job.stage_count)]
        self.digests = [executor.initialize() for executor in self.executors]

    def create_spec(self, batch, learning_rate_scale=1.0, is_skipped=False):
        row_count = len(next(iter(batch.values())))
        count = 0 if is_skipped else min(row_count, self.job.microbatch_count)
        digest = compute_secure_digest(encode_batch(batch))
        plan = count if self.loss_mode is LossMode.MICROBATCH_MEAN else StepPlan(count, self.loss_mode)
        if count and self.loss_mode is not LossMode.MICROBATCH_MEAN:
            layout = self.layouts[self.step % len(self.layouts)]
            limits = self.planned_state_bytes, self.min_microbatch_rows, layout
            plan = create_plan(self.job, row_count, self.job.microbatch_count, self.loss_mode, *limits)
        if self.job.update_delay:
            plan = replace(plan, keeps_revision=self.keeps_revision)
        return StepSpec(self.step + 1, digest, row_count, plan, learning_rate_scale)

    def run_passes(self, spec, batch):
        """Return the total, and the forward and backward streams at each boundary and both ends."""
        stages = list(enumerate(self.executors))
        count = spec.microbatch_count
        for stage, executor in stages:
            executor.begin_step(spec, misalign(encode_batch(batch)) if stage in (0, len(stages) - 1) else b"")
        forward = [[b""] * count for _ in range(len(stages) + 1)]
        backward = [[b""] * count for _ in range(len(stages) + 1)]
        self._run_shard_passes(spec, 0, forward, backward)
        total = Reduction()
        if count:
            backward[-1].append(total.encode())
            for stage, executor in reversed(stages):
                total = total.add(executor.finish_backward())
                backward[stage].append(total.encode())
        return total, forward, backward

    def _run_shard_passes(self, spec, shard, forward, backward):
        stages = list(enumerate(self.executors))
        for is_forward, index in iterate_passes(spec, shard):
            for stage, executor in stages if is_forward else reversed(stages):
                if is_forward:
                    forward[stage + 1][index] = executor.forward(index, misalign(forward[stage][index]))
                else:
                    backward[stage][index] = executor.backward(index, misalign(backward[stage + 1][index]))

    def run_shard(self, spec, shard, batch):
        """Return each stage's pieces, and the digests of its forward and backward output."""
        microbatches = get_shard_microbatches(spec, shard)
        forward, backward = (
            [dict.fromkeys(microbatches, b"") for _ in range(len(self.executors) + 1)] for _ in range(2)
        )
        for executor in self.executors:
            executor.begin_shard(shard, misalign(encode_batch(batch)))
        self._run_shard_passes(spec, shard, forward, backward)
        pieces = [list(map(executor.compute_piece, range(spec.slice_count))) for executor in self.executors]
        return pieces, [
            (compute_stream_digest(activations.values()), compute_stream_digest(gradients.values()))
            for activations, gradients in zip(forward[1:], backward[:-1], strict=True)
        ]

    def _run_sharded_step(self, spec, batch):
        for executor in self.executors:
            executor.begin_step(spec, b"")
        shards = [self.run_shard(spec, shard, batch) for shard in range(spec.shard_count)]
        self.pieces, outputs = zip(*shards, strict=True)
        self.sums, partials = [[] for _ in self.executors], [Reduction()]
        for stage, executor in reversed(list(enumerate(self.executors))):
            own = Reduction()
            for index in range(spec.slice_count):
                payload = executor.sum_pieces(index, [misalign(item[stage][index]) for item in self.pieces])
                self.sums[stage].append(payload)
                own = own.add(executor.load_sum(index, misalign(payload)))
            partials.insert(0, partials[0].add(own))
        self.digests = [executor.apply(partials[0]) for executor in self.executors]
        self.results = tuple(
            StageResult(
                compute_stream_digest(self.sums[stage]),
                join_output_digests(item[stage] for item in outputs),
                compute_stream_digest([partials[stage + 1].encode()]),
                compute_stream_digest([partials[stage].encode()]),
                digest,
            )
            for stage, digest in enumerate(self.digests)
        )
        self.step += 1
        return partials[0]

    def run_step(self, batch, **options):
        self.spec = self.create_spec(batch, **options)
        if self.spec.is_sharded:
            return self._run_sharded_step(self.spec, batch)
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
        images = [executor.capture() for executor in self.executors]
        hash_seed = get_process_hash_seed() if self.job.has_build_fixes else None
        write_snapshot(path, self.step, images, full_state, hash_seed)
        return path

    def load_weights(self, directory):
        return safetensors.torch.load(self.export(directory / "weights.safetensors").read_bytes())
