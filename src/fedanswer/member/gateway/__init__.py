"""A member's web console and REST API over the SDK. See docs/gateway.md."""
