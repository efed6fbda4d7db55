"""What is delivered, and when."""
