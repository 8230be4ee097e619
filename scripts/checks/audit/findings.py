"""The result of checking a record."""

from __future__ import annotations

from collections import Counter, defaultdict

EXAMPLE_COUNT = 5


class Findings:
    def __init__(self) -> None:
        self.violations: dict[str, list[str]] = defaultdict(list)
        self.counts: Counter[str] = Counter()
        self._maxima: dict[str, float] = {}

    def add_violation(self, kind: str, description: str) -> None:
        self.violations[kind].append(description)

    def update_maximum(self, name: str, value: float) -> None:
        self._maxima[name] = max(value, self._maxima.get(name, 0))

    def format_report(self) -> str:
        lines = [f"{name}: {count}" for name, count in sorted(self.counts.items())]
        lines += [f"max {name}: {value:.1f}" for name, value in sorted(self._maxima.items())]
        for kind, descriptions in sorted(self.violations.items()):
            lines.append(f"VIOLATION {kind}: {len(descriptions)}")
            lines += [f"  {description}" for description in descriptions[:EXAMPLE_COUNT]]
        return "\n".join([*lines, "FAILED" if self.violations else "PASSED"])
