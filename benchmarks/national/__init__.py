"""The whole national roster: with replayed silos on one machine, or with real ones on many."""
