"""The main job in small: an ocean ensemble that outlives its pilots on three emulated sites."""
