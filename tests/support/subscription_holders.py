"""The holders of a subscribed step."""

from livestage.protocol.messages import Peer

STEP = 10
STEP_TIME_S = 0.5


def create_holders(prefix: str, count: int) -> tuple[Peer, ...]:
    return tuple(Peer(f"{prefix}{index}", "", True, True, True) for index in range(count))
