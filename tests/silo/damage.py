def damage_file(path, generator):
    """Flip one bit of the content before the zero padding, or truncate that content."""
    content = bytearray(path.read_bytes())
    offset = generator.randrange(len(content.rstrip(b"\0")))
    if generator.random() < 0.7:
        content[offset] ^= 1 << generator.randrange(8)
    else:
        del content[offset:]
    path.write_bytes(content)
