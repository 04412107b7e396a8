"""The stock pipeline, with torchft's quorum, all-reduce and commit between the pipelines."""

import time

import torch.distributed as dist
import torchft

from benchmarks.peers.precisions import PrecisionPipeline


class TorchftPipeline(PrecisionPipeline):
    def start_manager(self, options, timeout):
        pipeline_index, stage = divmod(options.index, options.stages)
        host, port = options.hosts[options.index - stage], options.port + 1 + pipeline_index
        self._store = dist.TCPStore(host, port, is_master=stage == 0, timeout=timeout)
        self._manager = torchft.Manager(
            torchft.ProcessGroupGloo(timeout),
            self.modules.load_state_dict,
            self.modules.state_dict,
            min_replica_size=options.pipeline_count,
            timeout=timeout,
            rank=stage,
            world_size=options.stages,
            store_addr=host,
            store_port=port,
            lighthouse_addr=options.lighthouse,
            replica_id=f"pipeline_{pipeline_index}",
            hostname=options.hosts[options.index],
            init_sync=False,
        )

    def compute_gradients(self, step):
        self._manager.start_quorum()
        return super().compute_gradients(step)

    def _reduce_gradients(self):
        start_s = time.monotonic()
        self._manager.allreduce(self._reduced_gradients).wait()
        self.all_reduce_s = time.monotonic() - start_s
        if not self._manager.should_commit():
            raise RuntimeError(f"torchft did not commit step {self._manager.current_step()}")
