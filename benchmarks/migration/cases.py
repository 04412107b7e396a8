"""The cases of each comparison. Sizes and rates are those of the real fleet, before scaling."""

from itertools import product

from msgspec import Struct


class Case(Struct, frozen=True, kw_only=True):
    form: str = "product"
    model: str = "dense"
    link_gbps: int = 1
    learner_gbps: int | None = None
    """By default, `link_gbps`."""
    load: str = "paced"
    holder_count: int = 2
    event: str = "leave"
    """`leave` drains a holder of the middle stage. `kill` crashes it. `restart` crashes and starts all."""
    scale: int = 100
    tcp: str = "bbr"
    """With `reno`, the links also have a queue of 500 ms instead of 50 ms."""

    @property
    def name(self) -> str:
        links = f"{self.link_gbps}g" + (f"-to-{self.learner_gbps}g" if self.learner_gbps else "")
        parts = (self.model, links, self.tcp, self.load, self.holder_count, self.event, self.scale, self.form)
        return "_".join(map(str, parts))


_LOADS = ("paced", "saturated")
_STRATEGIES = ("stop-and-copy", "dirty-chunks", "step-records", "product")
_DELAYS = ("delay-3ms", "delay-12ms", "delay-35ms", "delay-70ms")

COMPARISONS = {
    "strategy": [
        Case(model=model, link_gbps=link_gbps, load=load, form=form)
        for model, link_gbps, load, form in product(("dense", "frozen"), (1, 10), _LOADS, _STRATEGIES)
    ],
    "pacing": [
        Case(link_gbps=link_gbps, load=load, form=form)
        for link_gbps, load, form in product(
            (1, 10), _LOADS, ("undisturbed", "unpaced", "fixed-rate", "product")
        )
    ]
    + [Case(tcp="reno", form=form) for form in ("undisturbed", "unpaced", "product")],
    "delay": [Case(load=load, form=form) for load, form in product(_LOADS, (*_DELAYS, "product"))],
    "sources": [
        Case(holder_count=holder_count, learner_gbps=learner_gbps, form=form)
        for holder_count, learner_gbps, form in product(
            (2, 5), (None, 10), ("one-source", "all-sources", "product")
        )
        if (holder_count, form) != (2, "all-sources")  # With two holders, the product uses both.
    ],
    "holders": [
        Case(holder_count=holder_count, event=event)
        for event, holder_count in product(("leave", "kill"), (2, 3, 5))
    ]
    + [Case(holder_count=holder_count, form="undisturbed") for holder_count in (2, 3, 5)],
    "disk": [
        Case(model=model, link_gbps=10, load="saturated", event="restart", scale=1)
        for model in ("dense", "frozen")
    ],
}
