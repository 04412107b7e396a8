"""A worker: state machines that turn events into actions, and the driver and process that perform them.

    driver.Worker -> machine.WorkerMachine -> session.StageSession -> its parts

Each object refers only to those on its right. A part owns its fields, and asks for effects through the
outbox of `actions.py`.
"""
