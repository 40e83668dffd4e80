# The gateway

## Server

The first candidate was FastAPI. Requests and answers are already msgspec structs and the SDK already loads
aiohttp, so FastAPI would have needed a second, pydantic definition of each. Importing it and uvicorn
also adds 0.3-0.4 CPU seconds. It was not built. One table of operations drives aiohttp's routing,
validation and the OpenAPI description, and a test validates a real response of each operation
against that description.

## Local sign-in

| Option | Why not |
|---|---|
| A name alone, on loopback | Every local account, and the untrusted coordinator, could read answers |
| A token exchanged for a cookie | Cookies ignore ports, so every other loopback server would receive it |
| A token in the query string | It is sent in the request line, which servers and proxies log |

The token is in the URL fragment, then in `sessionStorage`, and is sent as a bearer token.

## History without answers

A question is as sensitive as its answer, so the disk holds only IDs and times. A page of history
costs ten fetches from the store, which contact no silo and charge no limit. A failed history write
is logged and the answer is still returned, because it is already saved and charged.

## Highlights

Substring search in the browser would miss `415.555.0134` for `(415) 555-0134`. Offsets in the saved
record would enlarge every padded answer and cost enclave time. The gateway runs the shared analyzer
on the excerpts instead, in a separate request that also verifies the receipt, so API clients do not
pay for it.

## Cost

Client-side CPU per call, in three alternating runs of 100 sequential calls. The cluster had 120
silos of about 390 documents on 8 cores. The machine was overloaded, so latency is not reported.

| Call | CPU ms |
|---|---|
| Ask through the SDK | 2.9, 3.1, 4.0 |
| Ask through the gateway, with the history write | 4.2, 5.0, 6.4 |
| Highlights and receipt verification | 28.9, 29.9, 29.3 |

Receipt verification checks the whole policy chain each time, so its cost grows with each policy
version. Reusing the client's verified chain would remove that growth.

## What failed

- `oidc-provider-mock` 0.3.4, its last release for Python 3.11, raises `AttributeError` on Authlib
  1.10. Tests use Django OAuth Toolkit, which also enforces PKCE. Its access tokens are opaque, so the
  bearer tests use its ID tokens for a second audience.
- Screenshots showed highlighted account numbers breaking across lines, and a phone number's `+`
  outside its highlight. No assertion had covered either.
