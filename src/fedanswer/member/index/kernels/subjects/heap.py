"""A binary max-heap in an array of HEAP_DTYPE."""

from fedanswer.member.index.kernels.compiler import subroutine
from fedanswer.member.index.kernels.structs import Array


@subroutine
def _sift_down(heap: Array, index: int, count: int) -> None:
    key, value = heap[index].key, heap[index].value
    while 2 * index + 1 < count:
        child = 2 * index + 1
        child += child + 1 < count and heap[child + 1].key > heap[child].key
        if heap[child].key <= key:
            break
        heap[index], index = heap[child], child
    heap[index].key, heap[index].value = key, value


@subroutine
def build_heap(heap: Array, count: int) -> None:
    """Arrange the first `count` elements as a heap."""
    for index in range(count // 2 - 1, -1, -1):
        _sift_down(heap, index, count)


@subroutine
def pop_heap(heap: Array, count: int) -> None:
    """Move the greatest of `count` elements to their end."""
    key, value = heap[0].key, heap[0].value
    heap[0] = heap[count - 1]
    _sift_down(heap, 0, count - 1)
    heap[count - 1].key, heap[count - 1].value = key, value


@subroutine
def sort_heap(heap: Array, count: int) -> None:
    """Sort the first `count` elements by ascending key."""
    build_heap(heap, count)
    for remaining_count in range(count, 1, -1):
        pop_heap(heap, remaining_count)
