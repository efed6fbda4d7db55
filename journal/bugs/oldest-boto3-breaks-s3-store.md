# The oldest boto3 that was accepted could not start a store

Found by a model testing the connectors. With boto3 1.35.99, `towline up` failed with "unexpected keyword argument 'request_checksum_calculation'".

**Cause.** botocore gained that option in 1.36, and the requirement said 1.35.

**Fix.** The requirement is `boto3>=1.36`.

**Test.** None in CI, which installs one version. The case was run again, with the oldest accepted series from pip.
