"""Gets the inputs of the uncommitted step from another holder of the worker's own stage.

A holder that is cut off from an adjacent stage can then still vote. Its vote has the inputs' digests, which
the leader compares with the adjacent stages' votes, as for any other source.
"""

import itertools
import math

from livestage.protocol.messages import MAIN_STREAM, Direction, RelayRequest, StreamPayload, View
from livestage.protocol.timeouts import TIMEOUTS
from livestage.worker.context import StageContext
from livestage.worker.step_run import StepRun
from livestage.worker.stepper import Stepper


class InputRelay:
    def __init__(self, context: StageContext) -> None:
        self._context = context
        # The first stage's forward input is the total, which each of its holders must compute itself.
        has_neighbor = (not context.is_first_stage, not context.is_last_stage)
        self._directions = [direction for direction in Direction if has_neighbor[direction]]
        self._active_time = -math.inf
        self._request_count = 0

    def request_inputs(self, view: View, run: StepRun) -> None:
        """Ask the next holder whenever nothing has arrived for `TIMEOUTS.lag_s`."""
        holders, outbox = view.get_other_holders(), self._context.outbox
        if holders and outbox.now - max(self._active_time, run.outputs.start_time) >= TIMEOUTS.lag_s:
            counts = tuple((s, key, len(run.inputs[s][key])) for s, key in self._list_inputs(run))
            peer = holders[self._request_count % len(holders)]
            outbox.send(peer, RelayRequest(run.step, run.generation, counts))
            self._active_time, self._request_count = outbox.now, self._request_count + 1

    def handle_request(self, sender: str, request: RelayRequest, stepper: Stepper) -> None:
        counts = {(stream, direction): count for stream, direction, count in request.counts}
        for run in filter(None, (stepper.applied, stepper.run)):
            if (run.step, run.generation) == (request.step, request.generation):
                for key in filter(counts.__contains__, self._list_inputs(run)):
                    self._send_payloads(sender, run, *key, max(0, counts[key]))

    def handle_payload(self, message: StreamPayload, stepper: Stepper) -> None:
        if (run := stepper.active_run) and (message.stream, message.direction) in self._list_inputs(run):
            self._active_time = self._context.outbox.now
            stepper.add_payload(message)

    def _list_inputs(self, run: StepRun) -> list[tuple[int, Direction]]:
        streams = (MAIN_STREAM, *(run.shards.work.shards if run.shards else ()))
        return list(itertools.product(streams, self._directions))

    def _send_payloads(self, peer: str, run: StepRun, stream: int, direction: Direction, start: int) -> None:
        stage, payloads = self._context.stage, run.inputs[stream][direction].payloads
        for index in range(start, len(payloads)):
            payload = memoryview(payloads[index])
            message = StreamPayload(stage, direction, run.generation, run.step, index, 0.0, payload, stream)
            self._context.outbox.send(peer, message)
