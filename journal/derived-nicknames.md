# Nicknames that the table lacks

## Problem

The public table has no nicknames for most given names, so `Jacquelyn Okonjo` did not list the holder of `Jackie Okonjo`. Of 131 model-written pairs, written before the rule, 59 were linked.

## Design

A nickname that shortens one listed name, as `Jackie` does `Jacqueline`, is linked to each census name without nicknames that starts with the same sounds. Such a link gives at most a possible match.
It is built into the name table, so no search does more work per word. Words with equal lists now share one, which leaves 360 of 4,096 free.

## Options

*Chance* is the probability that two people's given names are linked. It is 0.00229 for the table before. The counts for the 131 pairs were visible during the choice.

| Rule | Pairs | Chance |
|---|---|---|
| Any census name, and any nickname | 84 | +24% |
| Only names without nicknames | 81 | +7% |
| **That, without nicknames as frequent as `Mary`, and with `ch` apart from `k`** | 77 | +0.6% |

The second row linked `Mary` to `Marshall` and `Marcos`. `subjects`, `name-variants`, `namesakes` and `conjunctions` did not change.

## What remains

The other 54 pairs are no prefix (`Guillermo`, `Memo`), have a name that the 1990 census lacks (`Siddharth`, `Sid`) or has rarely, or extend a name that the table has. Only a larger table can link the first two kinds.

A new link also raises the share of people with a variant of the name. In 711 searches of changed names among 250 million people, 9 matches of another spelling became possible ones. No exact spelling changed, and no holder was lost.
