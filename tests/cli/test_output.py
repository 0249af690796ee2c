import contextlib
import io

from hypothesis import given
from hypothesis import strategies as st

from maskvote.cli.output import format_cell, print_table

CELLS = st.sampled_from([None, True, False, 0, 1, -10, 1.0, 0.0, -0.0, "", "%s", "ø ", "a\nb"])


@given(st.lists(st.tuples(CELLS, st.integers(), CELLS), max_size=4))
def test_a_table_equals_one_that_is_padded_cell_by_cell(rows):
    cells = [("A", "ROW COUNT", "B"), *(tuple(map(format_cell, row)) for row in rows)]
    widths = [max(map(len, column)) for column in zip(*cells, strict=True)]
    with contextlib.redirect_stdout(io.StringIO()) as output:
        print_table(("a", "row_count", "b"), rows)
    assert output.getvalue() == "".join(
        "  ".join(map(str.ljust, row, widths)).rstrip() + "\n" for row in cells
    )
