# Roots and leaves

At 2,700 members one aggregator exchanged every frame of a batch, which took it [about 220 ms](large-rosters.md#what-is-left), and all clients had to agree on whose turn it was.
Every aggregator is now a root and a leaf. [The architecture](../docs/architecture.md#roots-and-leaves) has the rules.
