"""Power losses. A node's disk is a file system on a loop device, which is shut down without being flushed. This needs root."""

import fcntl
import os
import shutil
import struct
import subprocess

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2


def run(*argv):
    subprocess.run(argv, check=True, capture_output=True)


class Disk:
    def __init__(self, node):
        """Moves the data of a node that is not running onto a new file system, at the same path."""
        self.folder, self.image = node.data, node.data.with_suffix(".image")
        node.copy_disk()
        node.replace_disk("wiped")
        self.folder.mkdir(mode=0o700)
        run("truncate", "--size", "512M", self.image)
        run("mkfs.ext4", "-q", "-E", "nodiscard,lazy_journal_init=1", self.image)
        self.mount()
        (self.folder / "lost+found").rmdir()
        if node.old_disk.exists():
            shutil.copytree(node.old_disk, self.folder, dirs_exist_ok=True)
        run("sync", "--file-system", self.folder)

    def mount(self):
        # With so long a `commit`, nothing but an fsync makes a write durable.
        run("mount", "-o", "loop,commit=600,noauto_da_alloc,noinit_itable", self.image, self.folder)

    def lose_power(self):
        """Returns whether a write that was not synced was really lost."""
        (witness := self.folder / "unsynced").write_text("x")
        folder = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(folder)
        run("umount", self.folder)
        self.mount()
        is_lost = not witness.exists() or not witness.read_text()
        witness.unlink(missing_ok=True)
        return is_lost

    def remove(self):
        run("umount", "--lazy", self.folder)
        self.image.unlink()
