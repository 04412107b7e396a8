"""Pure rules over a roster: which servers become learners, holders and spares."""
