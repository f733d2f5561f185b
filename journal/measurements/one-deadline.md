# The secure day with one deadline
