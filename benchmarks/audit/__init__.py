"""An audit of the promises that shares no recorder or checker code with `livestage.testbed`."""
