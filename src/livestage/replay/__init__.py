"""Offline replay of a commit log, and recovery of lost stages from it."""

from livestage.replay.runner import ReplayResult, replay_log, replay_states
from livestage.replay.verification import ReplayMismatchError

__all__ = ["ReplayMismatchError", "ReplayResult", "replay_log", "replay_states"]
