"""Files with one plausible reading that are refused without a schema file."""

import pytest

from livestage.protocol.errors import InvalidInputError
from tests.known_bugs.triggers import parametrize_trigger
from tests.schema.tables import read_column


@parametrize_trigger("a label that is never adjacent to itself may be a summary", InvalidInputError)
def test_leading_category_named_average(has_trigger):
    ratings = ["Good", "Average" if has_trigger else "Fair", "Poor"] * 20
    text = "rating,price\n" + "".join(f"{rating},{index}\n" for index, rating in enumerate(ratings))
    assert read_column(text, "rating") == ratings


@parametrize_trigger("each column needs its own title in one header", InvalidInputError)
@pytest.mark.parametrize("layout", ["row_names", "repeated_titles", "added_column"])
def test_header_that_does_not_name_each_column_once(has_trigger, layout):
    text = {
        "row_names": '"load","users"\n"1",5,7\n"2",6,8\n',
        "repeated_titles": "load,unit,users,unit\n5,Erl,7,UE\n6,Erl,8,UE\n",
        "added_column": "load\n" + "5\n" * 8 + "load,users\n6,8\n",
    }[layout]
    assert set(read_column(text if has_trigger else "load,users\n5,7\n6,8\n", "load")) == {5, 6}
