"""A worker's copy of the commit records of its stage."""

import math

from livestage.protocol.messages import MAX_COMMITS_PER_MESSAGE, CommitRequest, CommitResponse
from livestage.protocol.records import StageCommit
from livestage.worker.context import StageContext

_RETRY_INTERVAL_S = 0.4
_MAX_CACHED_COMMITS = 4 * MAX_COMMITS_PER_MESSAGE


class CommitCache:
    def __init__(self, context: StageContext) -> None:
        self.first_available_step = 1
        self._context = context
        self._commits: dict[int, StageCommit] = {}
        self._requests: dict[int, float] = {}
        """First step of a request to the time at which it may be repeated."""

    def add_commit(self, commit: StageCommit) -> None:
        self._commits[commit.spec.step] = commit
        if len(self._commits) > _MAX_CACHED_COMMITS:
            del self._commits[next(iter(self._commits))]

    def handle_response(self, response: CommitResponse) -> None:
        if response.stage == self._context.stage:
            self.first_available_step = response.first_available_step
            for commit in response.commits:
                self.add_commit(commit)

    def get_commit(self, step: int) -> StageCommit | None:
        """Return the commit of `step`. If it exists but is not cached, request it and return `None`."""
        context = self._context
        commit = self._commits.get(step)
        if commit is None and step <= context.view.head:
            now_s = context.environment.get_time()
            if now_s >= self._requests.get(step, -math.inf):
                oldest_s = now_s - _RETRY_INTERVAL_S
                self._requests = {first: at_s for first, at_s in self._requests.items() if at_s > oldest_s}
                # A repeat goes to all coordinators, since the leader may still be copying its log.
                is_repeat = step in self._requests
                self._requests[step] = now_s + _RETRY_INTERVAL_S
                last_step = min(context.view.head, step + MAX_COMMITS_PER_MESSAGE - 1)
                for name in (coordinator.name for coordinator in context.config.coordinators):
                    if is_repeat or name == context.leader:
                        context.environment.send(name, CommitRequest(context.stage, step, last_step))
        return commit

    def get_state_digest(self, version: int) -> bytes | None:
        if version == 0:
            return self._context.manifest.stages[self._context.stage].initial_digest
        commit = self.get_commit(version)
        return None if commit is None else commit.result.state_digest
