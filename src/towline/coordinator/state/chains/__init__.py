"""Jobs that follow or submit others."""
