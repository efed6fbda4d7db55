"""One proxy serves all of a node's jobs. These say how much of its descriptors and memory each of them may take."""
