"""The metadata store on etcd and on SQLite."""

from livestage.coordinator.stores.base import AsyncioStore
from livestage.coordinator.stores.etcd import EtcdStore
from livestage.coordinator.stores.sqlite import SqliteStore
from livestage.protocol.nodes import StoreConfig

__all__ = ["AsyncioStore", "open_store"]


def open_store(config: StoreConfig, job_id: str) -> AsyncioStore:
    """Return the keys of one job. Call it on a running event loop, and `await store.close()` at the end."""
    return EtcdStore(config, job_id) if config.kind == "etcd" else SqliteStore(config, job_id)
