# Outbound connections and background tasks

| Problem | Options | Decision |
|---|---|---|
| aiohttp's `ws_connect` follows redirects and has no option against it. A coordinator could make a silo send a GET to any address in its member's network. | A flag at each call cannot cover it | One function creates every session, with a middleware that refuses any 3xx |
| Each proxied connection parsed the CA bundle, for 21 to 27 ms on the event loop. A silo that redialed a stopped replica was missed in up to 48 of 50 answers. | Slower redials would hide it, and delay recovery | One shared TLS context, also for `http.client`, which loaded the bundle for each directory poll |
| python-socks reads a CONNECT response once, so a response in two segments failed | `http.client`'s tunnel reads through a buffer, which would swallow the enclave's first message, and it blocks | 40 lines that read the header bytewise, for blocking and asyncio sockets alike. The dependency is gone. |
| asyncio reports a task's exception only when it collects the task, so a referenced loop ended unnoticed | Stopping the process would let one peer's malformed message stop an enclave | `start_supervised_task` reports the exception and restarts the loop after a second. A silo's main loops still end the process, since they share its ledger's state. |
| An audit of every task and thread found four that still ended: the scrubber, the merger with its slot held, a release worker whose batches then blocked retractions, and relays and bridges, whose `cancel()` also suppresses the report | A restarted thread would not release what it held | Each catches the exception around one unit of its work. Relays and bridges use `start_task`. |
