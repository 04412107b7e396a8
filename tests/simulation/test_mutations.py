"""Each safety rule has a scenario that passes with the rule, and fails in the expected way without it."""

from collections.abc import Callable
from dataclasses import dataclass, field, replace

import pytest

from livestage.coordinator import shard_votes, votes
from livestage.coordinator.leader.committer import Committer, _VoteSet
from livestage.coordinator.leader.fleet import Fleet
from livestage.coordinator.leader.sequencer import Sequencer
from livestage.coordinator.leader.term import Leader
from livestage.coordinator.placement import promotion, retirement
from livestage.coordinator.transactions import TransactionWriter
from livestage.storage import files
from livestage.transfer.export import Exporter
from livestage.worker.record_store import RecordStore
from livestage.worker.session import StageSession
from tests.simulation import scenarios
from tests.simulation.mutation import Substitution, mutate
from tests.simulation.scheduler import Violation
from tests.simulation.settings import Settings
from tests.simulation.simulation import Simulation, create_simulation

TWO_HOLDERS = Settings(server_count=5, holders_per_stage=2)


@dataclass(frozen=True)
class Rule:
    scenario: Callable[[Simulation], None]
    expected_violation: str
    """A regular expression."""
    removal: tuple[Substitution, ...]
    settings: Settings = field(default_factory=Settings)


def remove_guard(key: str) -> tuple[Substitution, ...]:
    old = "self._create_guards()"
    new = f"{{key: value for key, value in {old}.items() if key != schema.{key}}}"
    return (Substitution(TransactionWriter._create_transaction, old, new),)


IGNORED_GENERATION = (
    Substitution(Committer.handle_vote, " and vote.generation == state.generation", ""),
    Substitution(Committer.handle_vote, "(vote.step, vote.generation)", "(vote.step, state.generation)"),
)
RULES = {
    "term_comparison": Rule(scenarios.run_deposed_leader_write, "stale_term", remove_guard("TERM_KEY")),
    "membership_version_comparison": Rule(
        scenarios.run_delayed_membership_write,
        "stale_write: guard/membership_version",
        remove_guard("MEMBERSHIP_VERSION_KEY"),
    ),
    "generation_comparison": Rule(
        scenarios.run_delayed_generation_write,
        "stale_write: guard/generation",
        remove_guard("GENERATION_KEY"),
        TWO_HOLDERS,
    ),
    "log_head_comparison": Rule(
        scenarios.run_delayed_commit_write, "P2: .* does not extend the log", remove_guard("HEAD_KEY")
    ),
    "generation_of_a_vote": Rule(scenarios.run_votes_before_a_rerun, "stale_vote", IGNORED_GENERATION),
    "generation_and_spec_of_a_vote": Rule(
        scenarios.run_votes_of_old_generation,
        "P2: .* differs from the reference",
        (
            *IGNORED_GENERATION,
            Substitution(Committer.handle_vote, "vote.spec_digest != vote_set.spec_digest", "False"),
        ),
    ),
    "incarnation_of_a_vote": Rule(
        scenarios.run_votes_of_old_incarnation,
        "stale_vote",
        (
            Substitution(
                Fleet.is_vote_current, "(vote.incarnation, vote.epoch)", "(member.incarnation, member.epoch)"
            ),
        ),
        TWO_HOLDERS,
    ),
    "second_vote": Rule(
        scenarios.run_undisturbed,
        "P1: .* has the voters",
        (
            Substitution(votes.find_quorums, "QUORUM_SIZE", "1"),
            Substitution(_VoteSet.add_vote, "QUORUM_SIZE", "1"),
            Substitution(Fleet.is_quorum, ">= QUORUM_SIZE", ">= 1"),
        ),
    ),
    "wait_for_the_record_before_a_vote": Rule(
        scenarios.run_with_slow_disks,
        "P1: .* is not on two disks",
        (Substitution(StageSession._settle_step, "if is_durable and ", "if "),),
    ),
    "file_sync_before_a_vote": Rule(
        scenarios.run_undisturbed,
        "P1: .* is not on two disks",
        (
            Substitution(
                files.publish_file,
                "file_system.sync_file(temporary_path)",
                "path.endswith('.record') or file_system.sync_file(temporary_path)",
            ),
        ),
    ),
    "directory_sync_before_a_vote": Rule(
        scenarios.run_undisturbed,
        "P1: .* is not on two disks",
        (
            Substitution(
                files.publish_file,
                "file_system.sync_directory(",
                "path.endswith('.record') or file_system.sync_directory(",
            ),
        ),
    ),
    "digest_check_at_promotion": Rule(
        scenarios.run_checkpoint_of_another_history,
        "P5: .* without a committed version",
        (
            Substitution(promotion.is_ready, "not learner.is_verified", "False"),
            Substitution(StageSession._obtain_state, "stepper.version == view.head", "False"),
        ),
    ),
    "record_retention": Rule(
        scenarios.run_undisturbed,
        "P1: .* is not on two disks",
        (Substitution(RecordStore.prune_records, "step <= base_version and ", ""),),
        Settings(checkpoint_interval_steps=1000),
    ),
    "retention_floor": Rule(
        scenarios.run_lagging_survivor,
        "P4: a commit after one_survivor",
        (
            Substitution(
                Leader._compute_retention_floor,
                "trailing_floor = min(",
                "trailing_floor = max(self.state.head, ",
            ),
        ),
        Settings(checkpoint_interval_steps=1),
    ),
    "base_version_at_promotion": Rule(
        scenarios.run_survivors_after_a_fresh_copy,
        # A commit that was in flight when the servers were destroyed can still take effect.
        "P4: (a|another) commit after one_survivor: .* no live server has an up-to-date copy of stage 0",
        (Substitution(promotion.is_ready, "learner.base_version <= ", ""),),
    ),
    "floor_of_an_unconfirmed_exit": Rule(
        scenarios.run_demotion_after_undetected_crashes,
        "P4: a commit after one_survivor",
        (Substitution(Fleet.compute_floor_limit, "member.has_unconfirmed_exit", "False"),),
    ),
    "confirmation_before_a_release": Rule(
        scenarios.run_drain_after_undetected_crashes,
        "P4: a commit after drain",
        (Substitution(retirement.find_confirming_hosts, "member.migration_version", "0"),),
        Settings(server_count=8),
    ),
    "single_step_pin_of_an_export": Rule(
        scenarios.run_export_with_late_pins,
        "P3",
        (
            Substitution(
                Exporter._handle_offer,
                "if offer.version != self.step:",
                "if setattr(stage, 'version', offer.version):",
            ),
            Substitution(Exporter.set_state_digests, "is_descriptor_valid(d, digest)", "True"),
            Substitution(Exporter._start_downloads, "self.step,", "stage.version,"),
        ),
    ),
    "majority_before_an_acknowledgement": Rule(
        scenarios.run_with_slow_followers,
        "P6: .* is on 1 disks",
        (
            Substitution(
                Sequencer._is_on_majority, "self._context.coordinator_set.is_majority(names)", "names"
            ),
        ),
    ),
}
# A skipped step has one shard, so the votes of its sharded run fail other checks than that of the generation.
RULES |= {
    f"{name}_with_shards": replace(rule, settings=replace(rule.settings, data_parallel_size=2))
    for name, rule in RULES.items()
    if name != "generation_and_spec_of_a_vote"
}
# The second computation of a shard implies a second vote.
RULES["second_vote_with_shards"] = replace(
    RULES["second_vote"],
    removal=(
        *RULES["second_vote"].removal,
        Substitution(shard_votes.has_all_computations, "QUORUM_SIZE", "1"),
        Substitution(Committer.handle_vote, "job.computations_per_shard", "1"),
    ),
    settings=replace(TWO_HOLDERS, data_parallel_size=2),
)


def run_rule_scenario(rule: Rule) -> Simulation:
    with create_simulation(settings=rule.settings) as simulation:
        rule.scenario(simulation)
    return simulation


@pytest.mark.parametrize("name", RULES)
def test_scenario_passes_with_the_rule(name: str) -> None:
    assert run_rule_scenario(RULES[name]).history.head >= 3


@pytest.mark.parametrize("name", RULES)
def test_scenario_fails_without_the_rule(name: str) -> None:
    rule = RULES[name]
    with mutate(*rule.removal), pytest.raises(Violation, match=rule.expected_violation):
        run_rule_scenario(rule)
