#!/usr/bin/env python3
"""Writes journal/README.md, which lists the title of each journal entry by directory."""

import argparse
import sys
from pathlib import Path

JOURNAL_DIRECTORY = Path(__file__).resolve().parent.parent / "journal"
INDEX_PATH = JOURNAL_DIRECTORY / "README.md"
INTRODUCTION = """\
# Journal

Why the product is built as it is: each problem, the options that were tried, their figures, and what failed. An entry describes
the code of its time, and the [documentation](../README.md#documentation) describes today's. Models wrote the entries.
`scripts/index_journal.py` writes this page.
"""


def format_section(heading: str, directory: Path) -> str:
    """Returns `heading` and a link to each entry of `directory`, whose first line is its title."""
    lines = [heading, ""]
    for path in sorted(directory.glob("*.md")):
        title = path.read_text(encoding="utf-8").partition("\n")[0].removeprefix("# ")
        lines.append(f"- [{title}]({path.relative_to(JOURNAL_DIRECTORY).as_posix()})")
    return "\n".join(lines) + "\n"


def format_index() -> str:
    sections = [INTRODUCTION]
    for name in ("plans", "decisions", "measurements"):
        sections.append(format_section(f"## {name.capitalize()}", JOURNAL_DIRECTORY / name))
    for directory in sorted((JOURNAL_DIRECTORY / "bugs").iterdir()):
        sections.append(format_section(f"## Bugs: {directory.name}", directory))
    return "\n".join(sections)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--check", action="store_true", help="write nothing, and exit with 1 if the index is stale")
    if not parser.parse_args().check:
        INDEX_PATH.write_text(format_index(), encoding="utf-8")
    elif INDEX_PATH.read_text(encoding="utf-8") != format_index():
        sys.exit(f"{INDEX_PATH} is stale; run scripts/index_journal.py")


if __name__ == "__main__":
    main()
