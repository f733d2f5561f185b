"""Forecast tables and the state that a case takes over from the previous result."""
