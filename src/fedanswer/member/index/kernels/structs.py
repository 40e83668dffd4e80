"""The types of the values that kernels take."""

from typing import Any

import numpy as np
from numpy.typing import NDArray

Array = NDArray[Any]
Struct = Any  # A numpy record, which compiled code passes by address.


def define_struct(**fields: Any) -> np.dtype[Any]:
    """Return the dtype of a record with `fields`, aligned as in C."""
    return np.dtype(list(fields.items()), align=True)
