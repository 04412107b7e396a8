# A cell and a site with equal ids were one series

- **Found by** the independent tests of clients and input files.
- **Showed as** the title says, with the input of the test below.
- **Cause:** Keys had only the cells.
- **Fix:** Colliding ids of another kind get that kind as a prefix.
- **Test:** `test_cell_and_site_with_equal_ids_are_two_series`.
