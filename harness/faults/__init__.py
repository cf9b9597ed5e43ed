"""A black-box fault test. It knows Stillframe only by the Redis protocol and the command line.

`recorder` sends traffic and writes down what happened, `checker` judges that record, and `local` runs a cluster on
this machine and breaks it. They share only the record, whose format is in `record`.
"""
