"""The options that name spare machines, which the policy and every operator process must list."""

from typing import Annotated

from typer import Option

SpareStoresOption = Annotated[
    list[str] | None, Option("--spare-store", help="HOST:PORT of the store on each spare machine.")
]
SpareAggregatorsOption = Annotated[
    list[str] | None, Option("--spare-aggregator", help="HOST:PORT of each spare aggregator.")
]
