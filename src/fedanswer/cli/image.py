"""`fedanswer image`: build and measure the enclave image."""

from pathlib import Path

from fedanswer.cli.application import create_app
from fedanswer.platform import builder, image

app = create_app("Build and measure the enclave image.")


@app.command("build")
def build_image(image_file: Path) -> None:
    """Build the image of the installed code, and print its measurement."""
    print(builder.build_image(image_file))


@app.command("measure")
def measure_image(image_file: Path) -> None:
    """Print the measurement that a platform would attest for IMAGE_FILE."""
    with image_file.open("rb") as file:
        print(image.measure_archive(file))
