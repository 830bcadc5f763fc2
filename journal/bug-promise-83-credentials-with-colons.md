# PROMISE-83: a valid AWS credentials file was refused

Found by an independent test of the user documentation, run by a model.

**Cause.** The INI parser accepts only `=`, and the AWS tools also `:`. Every syntax error was reported as a missing section.

**Fix.** A colon after a key is replaced before parsing, and a syntax error names its line.

**Test.** `test_credentials_file_may_use_colons`.
