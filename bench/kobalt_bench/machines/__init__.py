"""The main job on separate machines, and the account of where its time goes."""
