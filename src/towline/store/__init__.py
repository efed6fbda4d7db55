"""Content-addressed chunks and manifests on storage that outlives pilots."""
