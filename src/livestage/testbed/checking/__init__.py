"""Records what clients and disks show of a run, and checks that history against the promises."""
