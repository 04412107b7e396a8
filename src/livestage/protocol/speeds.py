"""What a holder has measured of its own speed in sharded steps. See journal/slow-servers.md."""

from msgspec import Struct


class HolderSpeed(Struct, frozen=True, array_like=True):
    """Moving averages with a half-life of one step. No result depends on them."""

    microbatch_s: float
    """The forward pass, the backward pass and the weight gradients of one microbatch."""
    piece_s: float
    """Encoding the pieces of one shard, whatever its size."""
    update_s: float
    """Loading the sums, the update, and the wait for a slow disk."""
    link_s: float
    """What the delay and the queue of its link add to a shard."""

    def estimate_step_s(self, microbatch_count: float, shard_count: float = 1) -> float:
        """Return its time for a step in which it computes `shard_count` shards of `microbatch_count` each."""
        shard_s = microbatch_count * self.microbatch_s + self.piece_s + self.link_s
        return shard_count * shard_s + self.update_s
