"""The metadata store in a SQLite file, shared by the coordinators of one host.

A process that is frozen while it holds SQLite's write lock blocks all the others. So the commit does not
sync under the lock (`synchronous=NORMAL`). Instead every transaction, a read too, syncs the write-ahead log
after its commit and before its answer. No caller learns of a value that a power loss could undo.

If a process freezes under the lock nevertheless, another one fences it and continues in a copy. A transaction
is answered only if its files are still current after its commit, so that copy has every answered one.

SQLite before 3.51.3 can lose a commit that races with another connection's checkpoint (the "WAL-reset bug").
So automatic checkpoints are off, and each checkpoint runs under the write lock.
"""

import contextlib
import sqlite3
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from livestage.coordinator.stores.base import AsyncioStore, StoreUnavailableError
from livestage.coordinator.stores.sqlite_files import SqliteFiles, sync_path
from livestage.protocol.errors import InvalidInputError
from livestage.protocol.metadata import Transaction, TransactionResult
from livestage.protocol.nodes import StoreConfig

FORMAT_VERSION = 1
BUSY_TIMEOUT_S = 1.0
MAX_BUSY_TIMEOUTS = 8
"""After this many with no commit by any process in between, the write lock's owner is taken to be frozen."""
CHECKPOINT_BYTES = 4 << 20


class SqliteStore(AsyncioStore):
    def __init__(self, config: StoreConfig, job_id: str) -> None:
        super().__init__(job_id)
        if config.path is None:
            raise InvalidInputError("store.path is missing: kind = 'sqlite' needs the path of its file")
        self._path = Path(config.path).resolve()
        self._files = SqliteFiles(self._path)
        self._connection: sqlite3.Connection | None = None
        self._busy_count = 0
        self._busy_data_version: int | None = None
        self._executor = ThreadPoolExecutor(1, thread_name_prefix="sqlite")
        try:
            self._executor.submit(self._open_connection).result()
        except (sqlite3.Error, OSError) as error:
            # Coordinators start together. One that finds the file locked opens it on its first attempt.
            if _get_result_code(error) != sqlite3.SQLITE_BUSY and not isinstance(error, BlockingIOError):
                raise InvalidInputError(f"store.path = {config.path!r}: {error}") from None

    async def close(self) -> None:
        await super().close()
        await self._loop.run_in_executor(self._executor, self._close_connection)
        self._executor.shutdown()

    async def _attempt_transaction(self, transaction: Transaction) -> TransactionResult:
        try:
            return await self._loop.run_in_executor(self._executor, self._run_transaction, transaction)
        except (sqlite3.Error, OSError) as error:
            raise StoreUnavailableError(f"{self._path}: {error}") from None

    def _open_connection(self) -> sqlite3.Connection:
        with contextlib.ExitStack() as cleanup:
            with self._files.track_opening():
                connection = sqlite3.connect(self._path, timeout=BUSY_TIMEOUT_S, isolation_level=None)
                cleanup.callback(connection.close)
                self._configure_connection(connection)
            cleanup.pop_all()
        self._connection, self._busy_count = connection, 0
        return connection

    def _configure_connection(self, connection: sqlite3.Connection) -> None:
        (version,) = connection.execute("PRAGMA user_version").fetchone()
        if version not in (0, FORMAT_VERSION):
            raise InvalidInputError(f"{self._path}: format version = {version}: expected {FORMAT_VERSION}")
        connection.execute("PRAGMA journal_mode=WAL")
        connection.execute("PRAGMA synchronous=NORMAL")
        connection.execute("PRAGMA wal_autocheckpoint=0")
        connection.execute(f"PRAGMA journal_size_limit={CHECKPOINT_BYTES}")
        connection.execute("CREATE TABLE IF NOT EXISTS entries (key BLOB PRIMARY KEY, value BLOB NOT NULL)")
        if version == 0:
            connection.execute(f"PRAGMA user_version={FORMAT_VERSION}")

    def _close_connection(self) -> None:
        if self._connection is not None:
            self._connection.close()
            self._connection = None

    def _run_transaction(self, transaction: Transaction) -> TransactionResult:
        try:
            if self._connection is not None and not self._files.are_current():
                self._files.retire_files(self._connection)
                self._close_connection()
            result = self._apply_transaction(self._connection or self._open_connection(), transaction)
        except sqlite3.Error as error:
            if self._connection is not None:
                self._handle_error(self._connection, error)
            raise
        sync_path(self._files.wal_path)
        if not self._files.are_current():
            raise StoreUnavailableError(f"{self._path}: its files were replaced during a transaction")
        return result

    def _handle_error(self, connection: sqlite3.Connection, error: sqlite3.Error) -> None:
        if _get_result_code(error) in (sqlite3.SQLITE_CORRUPT, sqlite3.SQLITE_NOTADB):
            self._files.rename_damaged_files()  # The next leader rebuilds the contents.
            self._close_connection()
        elif _get_result_code(error) == sqlite3.SQLITE_BUSY:
            (data_version,) = connection.execute("PRAGMA data_version").fetchone()
            self._busy_count = self._busy_count + 1 if data_version == self._busy_data_version else 1
            self._busy_data_version = data_version
            if self._busy_count >= MAX_BUSY_TIMEOUTS:
                self._files.fence_connections()

    def _apply_transaction(
        self, connection: sqlite3.Connection, transaction: Transaction
    ) -> TransactionResult:
        is_write = bool(transaction.puts or transaction.deletes)
        if is_write and self._files.wal_path.stat().st_size > CHECKPOINT_BYTES:
            self._run_checkpoint(connection)
        connection.execute("BEGIN IMMEDIATE" if is_write else "BEGIN")
        if is_write:
            self._busy_count = 0
        with connection:
            is_applied = all(
                connection.execute(
                    "SELECT CAST(value AS BLOB) FROM entries WHERE key = ?", [self._encode_key(key)]
                ).fetchone()
                == (None if expected is None else (expected,))
                for key, expected in transaction.compares.items()
            )
            if is_applied:
                for key, value in transaction.puts.items():
                    connection.execute("REPLACE INTO entries VALUES (?, ?)", [self._encode_key(key), value])
                for key in transaction.deletes:
                    connection.execute("DELETE FROM entries WHERE key = ?", [self._encode_key(key)])
            values = {
                self._decode_key(key): value
                for key_prefix in transaction.reads
                for key, value in connection.execute(
                    # One flipped bit in a row's header turns a blob into text.
                    "SELECT key, CAST(value AS BLOB) FROM entries WHERE key >= ? AND key < ? ORDER BY key",
                    self._get_key_range(key_prefix),
                )
            }
        return TransactionResult(is_applied, values)

    def _run_checkpoint(self, connection: sqlite3.Connection) -> None:
        """A connection cannot checkpoint inside its own transaction, so a second one does."""
        connection.execute("BEGIN IMMEDIATE")
        with connection, contextlib.closing(sqlite3.connect(self._path, timeout=BUSY_TIMEOUT_S)) as other:
            other.execute("PRAGMA wal_checkpoint(PASSIVE)").fetchone()


def _get_result_code(error: Exception) -> int:
    """Return SQLite's primary result code, or 0 for an error of another origin."""
    return getattr(error, "sqlite_errorcode", 0) & 0xFF
