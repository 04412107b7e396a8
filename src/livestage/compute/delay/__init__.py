"""`update_delay = 1`: the passes of step n + 1 read weights that the update of step n - 1 has predicted.

An image has the predictions for both later steps, so it alone determines the next image, and the overlap of
two steps changes no bit. See journal/update-delay.md.
"""
