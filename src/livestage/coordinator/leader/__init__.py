"""What only the leader runs. `term.Leader` passes events between these parts for one term.

A part writes only its own fields, and reads only parts that were created before it. One that wants to change
the stored state returns a proposal, and changes nothing until `Leader` says that it was applied.
"""
