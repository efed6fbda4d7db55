"""The web page: a timeline of pilots and members, and a page for each job."""
