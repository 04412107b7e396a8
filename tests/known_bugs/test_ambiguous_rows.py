"""A footer can have the cells of a data row."""

from livestage.protocol.errors import InvalidInputError
from tests.feed.test_row_selection import read_first_cells
from tests.known_bugs.triggers import parametrize_trigger


@parametrize_trigger("`Total` may be a site whose optional `vendor` is empty", raises=InvalidInputError)
def test_total_footer_is_skipped_beside_optional_text(has_trigger):
    vendors = ["Nokia"] * 4 + ["" if has_trigger else "Nokia", "Nokia"]
    text = "site,vendor,load\n" + "".join(f"LEEDS,{vendor},1\n" for vendor in vendors) + "Total,,6\n"
    assert read_first_cells(text) == ["LEEDS"] * 6
