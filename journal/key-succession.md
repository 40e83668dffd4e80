# Binding a storage key to its predecessor and its roster

## A rotation could lose every answer

The chain required only that a manifest name the preceding policy, on the assumption that an enclave under that policy holds its key.
But the aggregator checked for the key when a request arrived, and read the policy one event-loop iteration later. Booted from
policy 1 and sent the request and the newer policies in one write, it signed an epoch-0 manifest under the current policy.
Members accepted it, and after a restart no answer could be found.

There are now two independent safeguards. The job captures its arguments with the check, and every party requires the next
epoch and the previous key's digest. Stored chains must load even if they break the new rules, so those apply from policy format 2.
The format cannot decrease, and members sign no format 1. New manifests have a new signature context, so a member with the old
release cannot be made to accept one without the rules.

## Growth left the key with the founders

Shares went to the roster of the preceding policy, so after growth from 3 members to 120, two founders could rebuild the key.

| Option | Why not |
|---|---|
| Tell the operator to rotate | Nothing enforces it |
| Require that the next policy rotate | The next may be a year away. If this one expires while no aggregator has the key, neither step is possible. |
| Refuse questions until a rotation | An outage of one signing round for each change |
| Let a roster grow only while the threshold is over a third | Eight rotations from 3 to 120, and never a majority in between |
| An enclave appends the rotation by itself | The operator can obtain two, and fork the chain |
| Share the key with the proposed roster | Nobody has signed that roster. The operator lists its own keys and unwraps every older key. |
| **The same, with the older keys under a second key that the signatures release** | |

Only the last was built. The approval key is shared among the current members with the signature threshold, and `policy sign` puts the
member's decrypted share in its signature file. So the proposed roster can read the older keys exactly when the policy is valid.
The two kinds of share have different HPKE contexts, or a crafted proposal could make members publish their storage shares.

At 120 members, a policy grows from 39 to 55 KB. Creating a key takes 0.31 s of CPU and recovering it 0.36 s, each with two
Shamir operations in place of one.

A revocation cannot always rotate, since the revoked code may be all that runs. So the command rotates by default, a deferral is
explicit and shown to signers, and `policy status` fails until the rotation.

## Which key saves during a rotation

An aggregator used to keep the old key until the new one arrived, which a host could prolong by withholding shares. Refusing all
questions in between would add the recovery time to each. It now saves under the old key only while it computes the new one
from complete shares. With 120 one-document silos on a shared 32-core machine and 20 open-loop queries a second, three rotations
in 50 s failed 0 of 1,000 queries. The median was 23 ms, p99 676 ms and the maximum 985 ms, in one run. The pure-Python sharing
holds the interpreter lock, so a rotation at full load will cost more; that is not measured.

## Simulation

`python -m verification.key_rotation --seed-count 500`, with 300 steps a seed:

| Safeguard switched off | Seeds that fail |
|---|---|
| None: 1,264 rotations, 2,440 other policies, 5,041 rejected proposals | 0 |
| The captured arguments and the succession rule | 291 |
| The share digest check | 394 |
| The majority rule for growth | 167 |
