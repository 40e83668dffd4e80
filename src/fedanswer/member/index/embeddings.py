"""Static embedding models for optional hybrid retrieval.

Embeddings are as confidential as passages: they stay in the silo's data directory, and only one
similarity byte per released passage reaches an enclave.
"""

import hashlib
from collections.abc import Sequence
from typing import TYPE_CHECKING

import numpy as np
from numpy.typing import NDArray

from fedanswer.common.errors import UsageError

if TYPE_CHECKING:
    from model2vec import StaticModel

VECTOR_SCALE = 127


class EmbeddingModel:
    """A model2vec model. Vectors are comparable only between models of equal `fingerprint`."""

    def __init__(self, model: "StaticModel") -> None:
        self._model = model
        self.dimension_count: int = model.dim
        digest = hashlib.sha256("\0".join(model.tokens).encode())
        for array in (model.embedding, model.weights, model.token_mapping):
            if array is not None:
                digest.update(np.ascontiguousarray(array).data)
        self.fingerprint = digest.hexdigest()

    def embed_texts(self, texts: Sequence[str]) -> NDArray[np.int8]:
        """Return one unit vector times VECTOR_SCALE per text, or zeros if no token is known."""
        if not texts:
            return np.zeros((0, self.dimension_count), np.int8)
        vectors = self._model.encode(list(texts), max_length=None, normalize=True)
        quantized: NDArray[np.int8] = np.rint(vectors * VECTOR_SCALE).astype(np.int8)
        return quantized


def load_embedding_model(name_or_directory: str) -> EmbeddingModel:
    """Return the model in a local directory, or the cached or downloaded model of that hub name."""
    try:
        from model2vec import StaticModel
    except ImportError as error:
        raise UsageError(
            "missing_dependency",
            f"embedding_model={name_or_directory!r} requires: pip install 'fedanswer[hybrid]'",
        ) from error
    try:
        return EmbeddingModel(StaticModel.from_pretrained(name_or_directory, force_download=False))
    except Exception as error:  # The hub, tokenizer and tensor libraries share no base class.
        raise UsageError(
            "invalid_embedding_model",
            f"embedding_model={name_or_directory!r} cannot be loaded: {error}",
        ) from error
