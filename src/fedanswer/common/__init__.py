"""Code that every party shares. Enclaves import it, so members approve changes to it."""
