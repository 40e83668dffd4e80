"""The files of a model2vec model, whose digest the policy pins."""

import hashlib
from pathlib import Path
from typing import NamedTuple

from fedanswer.common.errors import FedanswerError

HUB_MODEL = "minishlab/potion-base-8M"
HUB_REVISION = "bf8b056651a2c21b8d2565580b8569da283cab23"
HUB_DIGEST = "540b14182238b04153c3f96e7a1885a9c1b2384bd507f5fb72a94445bf47a2ba"
FILE_NAMES = ("model.safetensors", "tokenizer.json")


class ModelFiles(NamedTuple):
    """The contents of FILE_NAMES. A model's digest is the SHA-256 of their concatenation."""

    tensors: bytes
    tokenizer: bytes


def _download_file(name: str) -> Path:
    from huggingface_hub import file_exists, hf_hub_download, try_to_load_from_cache

    if not try_to_load_from_cache(HUB_MODEL, name, revision=HUB_REVISION):
        # Without a network this raises at once, where the download would retry for 23 s.
        file_exists(HUB_MODEL, name, revision=HUB_REVISION)
    return Path(hf_hub_download(HUB_MODEL, name, revision=HUB_REVISION))


def read_model(digest: str, directory: Path | None) -> ModelFiles:
    """Return the model in `directory`, or else HUB_MODEL. Raise unless it has `digest`."""
    from httpx2 import HTTPError  # Of the hub's client. It is slow to import.

    source = directory or f"the Hugging Face model {HUB_MODEL}"
    try:
        paths = [directory / name if directory else _download_file(name) for name in FILE_NAMES]
        files = ModelFiles(*(path.read_bytes() for path in paths))
    except (OSError, HTTPError, RuntimeError) as error:  # The hub's storage raises the last.
        message = f"The word vectors cannot be read from {source}: {error}"
        raise FedanswerError("word_vectors_unavailable", message) from error
    if (actual_digest := hashlib.sha256(b"".join(files)).hexdigest()) != digest:
        message = f"The policy has word_vector_digest={digest}, but {source} has {actual_digest}"
        raise FedanswerError("word_vectors_unavailable", message)
    return files
