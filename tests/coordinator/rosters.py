"""Builders of rosters for the tests of the membership rules."""

from typing import Any

from livestage.coordinator.members import Member
from livestage.coordinator.placement.roster import Roster, Server
from livestage.protocol.messages import Role

HEAD = 100
FLOOR = 94


def create_server(name: str, role: Role = Role.SPARE, stage: int | None = None, **fields: Any) -> Server:
    """`fields` are those of `Member` and `Server`."""
    names = [key for key in fields if key in Member.__struct_fields__]
    member_fields = {key: fields.pop(key) for key in names}
    return Server(Member(name=name, role=role, stage=stage, **member_fields), **fields)


def create_holder(name: str, stage: int, **fields: Any) -> Server:
    return create_server(name, Role.HOLDER, stage, **{"version": HEAD, "has_state": True, **fields})


def create_holders(stage: int, count: int) -> list[Server]:
    return [create_holder(f"h{stage}-{index}", stage, replica_index=index) for index in range(count)]


def create_spares(count: int) -> list[Server]:
    return [create_server(f"s{index}") for index in range(count)]


def create_roster(
    servers: list[Server],
    stage_count: int = 1,
    target: int = 3,
    head: int = HEAD,
    retention_floor: int = FLOOR,
) -> Roster:
    return Roster(servers, stage_count, target, head, retention_floor=retention_floor)
