#!/usr/bin/env python3
"""Copies the documents and the examples into a package's root, and makes their links work there.

    scripts/package-documents.py ROOT

A link to a file that the package has is pointed at its new place. A link to any other file, such as the code or the
journal, becomes words that say where it is in the source.
"""

import os
import re
import shutil
import sys
from pathlib import Path

SOURCE = Path(__file__).resolve().parent.parent
DOCUMENTS, EXAMPLES = Path("usr/share/doc/safezone"), Path("usr/share/safezone")
TOOLS = ["alertmanager", "etcd", "fluent-bit", "grafana", "nginx", "prometheus", "syslog-ng", "vector"]

# Each file or folder of the source that is copied, and its place in the package.
PLACES = {
    **{Path(name): DOCUMENTS / name for name in ["README.md", "CHANGELOG.md", "SECURITY.md", "docs"]},
    **{Path("deploy", name): EXAMPLES / name for name in ["README.md", *TOOLS]},
    Path("examples"): EXAMPLES / "examples",
}


def place_of(path):
    """Where the package has a file of the source, or None."""
    for source, place in PLACES.items():
        if path.is_relative_to(source):
            return place / path.relative_to(source)
    return None


def with_mended_links(document):
    def mend(link):
        text, (name, mark, anchor) = link[1], link[2].partition("#")
        target = Path(os.path.normpath(document.parent / name)) if name else document
        if place := place_of(target):
            return f"[{text}]({os.path.relpath(place, place_of(document).parent)}{mark}{anchor})"
        return f"{text} (`{target}` in the source)"

    return re.sub(r"\[([^\]]*)\]\((?!\w+:)([^)\s]+)\)", mend, (SOURCE / document).read_text())


def main(root):
    for source in PLACES:
        for file in filter(Path.is_file, [SOURCE / source, *(SOURCE / source).rglob("*")]):
            name = file.relative_to(SOURCE)
            copy = root / place_of(name)
            copy.parent.mkdir(parents=True, exist_ok=True)
            if file.suffix == ".md":
                copy.write_text(with_mended_links(name))
            else:
                shutil.copyfile(file, copy)


if __name__ == "__main__":
    main(Path(sys.argv[1]))
