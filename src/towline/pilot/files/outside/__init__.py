"""What a job may read and change outside its own directory."""
