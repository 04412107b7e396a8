"""`livestage update` waits for the new revision's checkpoints only while a holder can write them."""

from unittest.mock import MagicMock, Mock

import pytest

from livestage.cli import update
from livestage.client.updates import wait_for_checkpoints


@pytest.mark.parametrize("is_live", [False, True])
def test_update_waits_for_a_lost_stage_only_if_it_has_a_live_member(is_live: bool) -> None:
    workers = [Mock(stage=0, is_live=True), Mock(stage=1, is_live=is_live)]
    halted = Mock(is_earlier_revision_needed=True, halt=Mock(stages=(1,)), workers=workers)
    client = Mock(get_status=Mock(side_effect=[halted, Mock(is_earlier_revision_needed=False)]))
    assert wait_for_checkpoints(client, timeout_s=300) is is_live


@pytest.mark.parametrize("is_dry_run", [False, True])
def test_repeated_update_waits_for_checkpoints(is_dry_run: bool, monkeypatch, capsys) -> None:
    client = MagicMock(get_status=lambda: Mock(is_earlier_revision_needed=True, workers=[]))
    client.__enter__.return_value = client
    monkeypatch.setattr(update, "create_client", lambda _: client)
    monkeypatch.setattr(update, "load_config", Mock())
    monkeypatch.setattr(update, "describe_changes", lambda *_: [])
    monkeypatch.setattr("livestage.compute.manifest.build_revised_manifest", Mock())
    update.update_job(Mock(), is_dry_run, timeout_s=0)
    assert ("Keep the old packages" in capsys.readouterr().err) != is_dry_run
