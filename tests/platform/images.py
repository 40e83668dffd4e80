import zipfile
from pathlib import PurePath


def write_altered_image(image_file, output_file, pattern, transform):
    """Copy an image, passing the sources that match `pattern` through `transform`."""
    pattern = PurePath(pattern)
    bytecode_pattern = f"{pattern.parent}/__pycache__/{pattern.stem}.*"
    with zipfile.ZipFile(image_file) as source, zipfile.ZipFile(output_file, "w") as target:
        assert any(PurePath(name).match(str(pattern)) for name in source.namelist())
        for name in source.namelist():
            if PurePath(name).match(str(pattern)):
                target.writestr(name, transform(source.read(name)))
            elif not (pattern.stem == "__main__" and PurePath(name).match(bytecode_pattern)):
                target.writestr(name, source.read(name))
    return output_file
