"""`livestage update` waits for the new revision's checkpoints only while a holder can write them."""

from unittest.mock import Mock

import pytest

from livestage.client.updates import wait_for_checkpoints


@pytest.mark.parametrize("is_live", [False, True])
def test_update_waits_for_a_lost_stage_only_if_it_has_a_live_member(is_live: bool) -> None:
    workers = [Mock(stage=0, is_live=True), Mock(stage=1, is_live=is_live)]
    halted = Mock(is_earlier_revision_needed=True, halt=Mock(stages=(1,)), workers=workers)
    client = Mock(get_status=Mock(side_effect=[halted, Mock(is_earlier_revision_needed=False)]))
    assert wait_for_checkpoints(client, timeout_s=300) is is_live
