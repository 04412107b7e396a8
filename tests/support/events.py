"""Derives events from a sequence of cluster facts."""

from livestage.coordinator.events import Observation, derive_events
from livestage.coordinator.health import assess_cluster


def list_events(facts_sequence):
    observation, events = Observation(), []
    for facts in facts_sequence:
        observation, derived = derive_events(observation, assess_cluster(facts), True)
        events += [event for event in derived if event.kind != "leader_elected"]
    return events
