"""Seeded damage to files."""

import os


def damage_file(path, random):
    """Flip one bit of `path` in place, or in one case of four truncate it."""
    offset = random.randrange(path.stat().st_size)
    if random.random() < 0.25:
        os.truncate(path, offset)
    else:
        flip_bit(path, offset, random.randrange(8))


def flip_bit(path, offset, bit=0):
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, offset)[0] ^ 1 << bit]), offset)


def list_nonempty_files(directory):
    return sorted(path for path in directory.rglob("*") if path.is_file() and path.stat().st_size)
