#!/usr/bin/env python3
"""Compares two builds on generated files of transfers. In half of them, an unquoted comma splits an amount.

Usage: split_amount_corpus.py OLD_BINARY NEW_BINARY [FILE_COUNT]. The exit code is 1 if only the new build accepts a split amount.
It needs no cluster, because an import reports an invalid file instead of a missing configuration.
"""

import collections
import random
import subprocess
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor

NOTATIONS = ["whole", "general", "fixed", "grouped", "indian", "comma", "padded"]


def format_amount(cents: int, notation: str) -> str:
    whole, fraction = divmod(cents, 100)
    upper_digits = str(whole)[:-3]
    pairs = [upper_digits[max(0, end - 2) : end] for end in range(len(upper_digits), 0, -2)]
    return {
        "whole": str(whole),
        "general": f"{whole}.{fraction:02}".rstrip("0").rstrip("."),
        "fixed": f"{whole}.{fraction:02}",
        "grouped": f"{whole:,}.{fraction:02}",
        "grouped_whole": f"{whole:,}",
        "indian": ",".join([*reversed(pairs), str(whole)[-3:]]) + f".{fraction:02}",
        "comma": f"{whole},{fraction:02}",
        "padded": f"{whole},{fraction:02}00",
    }[notation]


def generate_file(seed: int) -> tuple[str, list[str], bool]:
    """Returns the text of a file, its options, and whether an amount is split."""
    generator, is_split = random.Random(seed), seed % 2 == 1
    choose, draw_integer = generator.choice, generator.randint
    notation = choose([*NOTATIONS, "grouped_whole"])
    max_digits = choose([3, 4, 8])

    def generate_cents(digit_count: int) -> int:
        whole = draw_integer(10 ** (digit_count - 1), 10**digit_count - 1)
        return 100 * whole + choose([0, 50, draw_integer(1, 99)])

    def generate_amount(cell_notation: str) -> str:
        return format_amount(generate_cents(draw_integer(1, max_digits)), cell_notation)

    fee_notation = choose([notation, notation, "fixed"])
    generators: dict[str, Callable[[], object]] = {
        "memo": lambda: choose(["rent", "tax", "salary", ""]),
        "note": lambda: choose(["rent", "n/a", "", draw_integer(1, 9999)]),
        "remark": lambda: "",
        "reference": choose(
            [
                lambda: draw_integer(1, 99999),
                lambda: f"INV-{draw_integer(1, 999)}",
                lambda: choose(["ACH", draw_integer(1000, 9999)]),
            ]
        ),
        "code": choose([lambda: draw_integer(1, 20), lambda: choose([100, 200, 720])]),
        "centre": choose([lambda: choose([410, 420]), lambda: choose([4100, 4200])]),
        "department": lambda: choose([10, 20, "HQ"]),
        "discount": lambda: choose([0, 0, 0, 5, 100]),
        "quantity": lambda: draw_integer(1, 150),
        "invoice": lambda: draw_integer(70000, 79999),
        "fee": lambda: generate_amount(fee_notation),
        "tax": lambda: generate_amount(fee_notation),
        "date": lambda: "2027-01-31",
    }
    names = generator.sample(list(generators), draw_integer(1, 4))
    rows = [
        [generate_amount(notation), *(str(generators[name]()) for name in names)]
        for _ in range(choose([1, 2, 3, 10, 100]))
    ]
    rows = [[f'"{cell}"' if "," in cell else cell for cell in row] for row in rows]
    if generator.random() < 0.1:
        rows = [[f" {cell}" for cell in row] for row in rows]
    for index in {draw_integer(0, len(rows) - 1) for _ in range(choose([1, 1, 3]) * is_split)}:
        parts: list[str] = []
        while not 2 <= len(parts) <= len(names) + 1 or not parts[-1].strip("0"):
            split_notation = choose([notation] * 9 + [*NOTATIONS, "grouped_whole"])
            parts = format_amount(generate_cents(draw_integer(1, 8)), split_notation).split(",")
        rows[index] = (parts + rows[index][1:])[: len(names) + 1]
    mark = "," if notation in ("comma", "padded") else "."
    needs_mark = notation == "grouped_whole"
    options = ["--decimals", "2"] + ["--decimal-mark", mark] * choose([needs_mark, True])
    lines = [",".join(["from,to,amount", *names]), *(",".join(["1,2", *row]) for row in rows)]
    return "\n".join(lines) + "\n", options, is_split


def is_accepted(binary: str, path: str, options: list[str]) -> bool:
    command = [binary, "import", "transfers", path, "--name", "corpus", *options]
    command += ["--config", f"{path}.missing"]
    error = subprocess.run(command, capture_output=True, text=True, check=False).stderr
    is_refused = f"{path}:" in error
    assert is_refused != (f"{path}.missing" in error), error
    return not is_refused


def compare_builds(seed: int) -> tuple[bool, bool, bool]:
    text, options, is_split = generate_file(seed)
    with tempfile.NamedTemporaryFile("w") as file:
        file.write(text)
        file.flush()
        is_old_accepted, is_new_accepted = (
            is_accepted(binary, file.name, options) for binary in sys.argv[1:3]
        )
    return is_split, is_old_accepted, is_new_accepted


def main() -> None:
    file_count = int(sys.argv[3]) if len(sys.argv) > 3 else 20_000
    seeds_by_outcome = collections.defaultdict(list)
    with ProcessPoolExecutor(6) as executor:
        for seed, outcome in enumerate(
            executor.map(compare_builds, range(file_count), chunksize=50)
        ):
            seeds_by_outcome[outcome].append(seed)
    for (is_split, *acceptances), seeds in sorted(seeds_by_outcome.items()):
        old, new = ("accepts" if acceptance else "refuses" for acceptance in acceptances)
        kind = "split" if is_split else "intact"
        print(f"{kind}: old {old}, new {new}: {len(seeds)} files, such as the seeds {seeds[:20]}")
    sys.exit((True, False, True) in seeds_by_outcome)


if __name__ == "__main__":
    main()
