"""A queue that shares service by cost: hierarchical deficit round robin. Sans-IO."""

from collections import OrderedDict
from collections.abc import Hashable, Iterator
from dataclasses import dataclass, field
from typing import Any, Generic, TypeVar

T = TypeVar("T", bound=Hashable)


@dataclass(slots=True)
class _Flow:
    """The items that share a prefix of their paths. A flow holds either `children` or `items`."""

    children: OrderedDict[str, "_Flow"] = field(default_factory=OrderedDict)
    items: OrderedDict[Any, int] = field(default_factory=OrderedDict)  # With their costs.
    cost: int = 0
    credit: int = 0


class FairQueue(Generic[T]):
    """With paths (member, investigator), members share equally, and so do each one's investigators.

    A member therefore gains nothing by inventing investigators. Iteration is in arrival order.
    """

    def __init__(self) -> None:
        self._root = _Flow()
        self._entries: OrderedDict[T, tuple[tuple[str, ...], int]] = OrderedDict()

    def __len__(self) -> int:
        return len(self._entries)

    def __iter__(self) -> Iterator[T]:
        return iter(self._entries)

    def __contains__(self, item: T) -> bool:
        return item in self._entries

    @property
    def cost(self) -> int:
        return self._root.cost

    def add_item(self, item: T, path: tuple[str, ...], cost: int = 1) -> None:
        self._entries[item] = path, cost
        flow = self._root
        flow.cost += cost
        for key in path:
            flow = flow.children.get(key) or flow.children.setdefault(key, _Flow())
            flow.cost += cost
        if not flow.items:  # Costly flows in step would all be served in one long round.
            flow.credit = -(len(self) % cost)
        flow.items[item] = cost

    def remove_item(self, item: T) -> T:
        path, cost = self._entries.pop(item)
        flow = self._root
        flow.cost -= cost
        for key in path:
            parent, flow = flow, flow.children[key]
            flow.cost -= cost
            if not flow.cost:
                del parent.children[key]
        del flow.items[item]
        return item

    def pop_next(self, first_key: str | None = None) -> T:
        """Give out credit a unit at a time, in turn at each level, until an item is paid for.

        With `first_key`, only the paths that start with it take turns.
        """
        while True:
            flow = self._root if first_key is None else self._root.children[first_key]
            while children := flow.children:
                children.move_to_end(key := next(iter(children)))
                flow = children[key]
            flow.credit += 1
            item, cost = next(iter(flow.items.items()))
            if flow.credit >= cost:
                flow.credit -= cost
                return self.remove_item(item)

    def get_cost(self, key: str) -> int:
        """Return the cost of the items whose paths start with `key`."""
        return flow.cost if (flow := self._root.children.get(key)) else 0

    def pop_excess(self, key: str) -> T:
        """Remove the oldest item of the costliest path that starts with `key`."""
        flow = self._root.children[key]
        while flow.children:
            flow = max(flow.children.values(), key=lambda child: child.cost)
        return self.remove_item(next(iter(flow.items)))
