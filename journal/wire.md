# The wire format
