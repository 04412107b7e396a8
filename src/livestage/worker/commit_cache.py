"""A worker's copy of the commit records of its stage."""

import math

from livestage.protocol.messages import MAX_COMMITS_PER_MESSAGE, CommitRequest, CommitResponse, View
from livestage.protocol.records import StageCommit, StepSpec
from livestage.protocol.timeouts import TIMEOUTS
from livestage.worker.context import StageContext

_MAX_CACHED_COMMITS = 4 * MAX_COMMITS_PER_MESSAGE


class CommitCache:
    """A `fetch_` method that lacks a commit record requests it, and returns `None`."""

    def __init__(self, context: StageContext) -> None:
        self.first_available_step = 1
        self._context = context
        self._commits: dict[int, StageCommit] = {}
        self._retry_times: dict[int, float] = {}
        """By the first step of a request."""

    def add_commit(self, commit: StageCommit) -> None:
        self._commits[commit.spec.step] = commit
        if len(self._commits) > _MAX_CACHED_COMMITS:
            del self._commits[next(iter(self._commits))]

    def handle_response(self, response: CommitResponse) -> None:
        if response.stage == self._context.stage:
            self.first_available_step = response.first_available_step
            for commit in response.commits:
                self.add_commit(commit)

    def fetch_commit(self, view: View, step: int) -> StageCommit | None:
        commit, now = self._commits.get(step), self._context.outbox.now
        if commit is None and step <= view.head and now >= self._retry_times.get(step, -math.inf):
            oldest_time = now - TIMEOUTS.retry_s
            self._retry_times = {key: time for key, time in self._retry_times.items() if time > oldest_time}
            last_step = min(view.head, step + MAX_COMMITS_PER_MESSAGE - 1)
            request = CommitRequest(self._context.stage, step, last_step)
            for coordinator in self._context.coordinator_names:
                # A repeat goes to all coordinators, since the leader may still be copying its log.
                if step in self._retry_times or coordinator == view.leader:
                    self._context.outbox.send(coordinator, request)
            self._retry_times[step] = now + TIMEOUTS.retry_s
        return commit

    def fetch_commits(self, view: View, steps: range) -> list[StageCommit]:
        """Return those before the first that is missing."""
        commits = []
        for step in steps:
            if (commit := self.fetch_commit(view, step)) is None:
                break
            commits.append(commit)
        return commits

    def fetch_state_digest(self, view: View, version: int) -> bytes | None:
        if version == 0:
            return self._context.manifest.stages[self._context.stage].initial_digest
        commit = self.fetch_commit(view, version)
        return None if commit is None else commit.result.state_digest

    def fetch_runnable_spec(self, view: View, step: int) -> StepSpec | None:
        """Only a holder runs a step that is not committed."""
        if step <= view.head:
            commit = self.fetch_commit(view, step)
            return None if commit is None else commit.spec
        offset = step - view.head - 1
        return view.pending[offset] if view.is_holder and offset < len(view.pending) else None
