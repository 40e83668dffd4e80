"""The SDK for investigators and silo administrators."""
