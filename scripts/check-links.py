#!/usr/bin/env python3
"""Checks that every relative link in the documents leads to a file, and to a heading if it names one.

A link whose text is a name in the code, such as [`Site::send`](site.rs), must lead to a file that has that name in it.

    scripts/check-links.py           the repository's documents
    scripts/check-links.py FOLDER    every document in that folder, such as the root of a package
"""

import re
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
FOLDERS = ["checks", "crates", "deploy", "docs", "examples", "journal", "scenarios"]


def prose(path):
    """A document without its blocks of code. Its lines keep their numbers."""
    return re.sub(r"(?ms)^```.*?^```", lambda block: "\n" * block[0].count("\n"), path.read_text())


def anchors(path):
    headings = re.findall(r"(?m)^#+ (.*)", prose(path))
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def problem(root, document, text, target):
    name, _, anchor = target.partition("#")
    path = document.parent / name if name else document
    if not path.exists() or not path.resolve().is_relative_to(root):
        return "there is no such file"
    if anchor and path.suffix == ".md" and anchor not in anchors(path):
        return "there is no such heading"
    item = re.fullmatch(r"`(?:\w+::)*(\w+)`", text)
    if item and path.suffix == ".rs" and item[1] not in path.parts + (path.stem,):
        if not re.search(rf"\b{item[1]}\b", path.read_text()):
            return f"it has no {item[1]}"
    return None


def main():
    root, folders = (Path(sys.argv[1]).resolve(), ["."]) if sys.argv[1:] else (ROOT, FOLDERS)
    documents = {*root.glob("*.md"), *(path for folder in folders for path in (root / folder).rglob("*.md"))}
    broken = []
    for document in sorted(documents):
        text = prose(document)
        for link in re.finditer(r"\[([^\]]*)\]\((?!\w+:)([^)\s]+)\)", text):
            if why := problem(root, document, link[1], link[2]):
                line = text.count("\n", 0, link.start()) + 1
                broken.append(f"{document.relative_to(root)}:{line}: {link[2]}: {why}")
    return "\n".join(broken) or None


if __name__ == "__main__":
    sys.exit(main())
