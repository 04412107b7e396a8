"""Builders of rosters for the tests of the membership rules."""

from typing import Any

from livestage.coordinator.members import Member
from livestage.coordinator.placement.roster import Roster, Server
from livestage.protocol.messages import Role

HEAD = 100


def create_server(name: str, role: Role = Role.SPARE, stage: int | None = None, **fields: Any) -> Server:
    """`fields` are those of `Member` and `Server`. `promotion_base` is `Member.base_version`."""
    names = [key for key in fields if key in Member.__struct_fields__ and key != "base_version"]
    member_fields = {key: fields.pop(key) for key in names}
    base_version = fields.pop("promotion_base", 0)
    return Server(
        Member(name=name, role=role, stage=stage, base_version=base_version, **member_fields), **fields
    )


def create_holder(name: str, stage: int, **fields: Any) -> Server:
    return create_server(name, Role.HOLDER, stage, **{"version": HEAD, "has_state": True, **fields})


def create_holders(stage: int, count: int) -> list[Server]:
    return [create_holder(f"h{stage}-{index}", stage, replica_index=index) for index in range(count)]


def create_spares(count: int) -> list[Server]:
    return [create_server(f"s{index}") for index in range(count)]


def create_roster(servers: list[Server], stage_count: int = 1, target: int = 3, head: int = HEAD) -> Roster:
    return Roster(servers, stage_count, target, head)
