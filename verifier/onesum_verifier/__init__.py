"""A second implementation of onesum's full audit. It shares no code with the first.

It handles only public values, so none of it runs in constant time.
"""
