# Leads about the working directory

| Lead | Result |
|---|---|
| A marker glob's `*` crosses `/` | Fixed. `set*` took each file in `set-parts/` for a marker, so half a set counted. At level 2 the glob's last part must also match the file's own name. A `*` at the front still stands for folders, since `*_restart_*.nc` finds NEMO's files in a subfolder today. Test: `test_the_files_in_a_folder_that_is_named_like_the_marker_are_no_markers`. |
| A set that is passed over stalls the model for 5 s | Fixed. The marker's writer was let go only when the cut was settled, which a refused cut never is. It is now let go when the node thaws. The lead also waited for a lease if another node reached a marker during the capture, and now waits only for the nodes that it served; that was seen by reading only. Test: `test_the_writer_of_a_marker_goes_on_at_once_if_its_set_is_passed_over`. |
| Before Linux 5.8, a raw mapping goes stale in silence | Reproduced with the filter of such kernels, and fixed in part. If another node changes a file whose access time no call of the library explains, the node searches its processes' mappings and fails the job. Searching at every change would stall shared output for tens of milliseconds each time, so a file that the library has read too is still missed. Test: `test_a_raw_mapping_never_shows_old_bytes_in_silence`. |
| Before Linux 5.8, raw looks reach the node's own files under `--software site` | Open, and not tried. The filter would have to know each C library of the site beforehand, or it would kill sound programs. |
| A freshly started child hung once in `guard.py` | Tried, and holds. 2,000 processes made raw calls on two nodes, some killed as they started, while the proxy got 5,000 signals a second. None hung, and a reading found no path that leaves a call unanswered. The old cause stays unproven. |
| astropy, joblib and polars are refused since the fixes | Holds. Each does as under `7f5d46f`. polars reads and writes CSV, Parquet and Arrow files rightly. astropy tries a writable mapping of a temporary file before it reads, and joblib makes a folder in `/dev/shm`. Both are refused at once, with the cause. |
