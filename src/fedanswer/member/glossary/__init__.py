"""The asker's glossary of fraud typologies, which adds cue words to a pattern."""
