# Overlapped steps

## A lone survivor
