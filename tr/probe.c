// probe SECONDS SELF PEER...: real-time threads time sleeps on each core in turn, and UDP echoes.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <netdb.h>
#include <pthread.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>
static long now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1000000000L+t.tv_nsec;}
static void rt(){struct sched_param p={10};pthread_setschedparam(pthread_self(),SCHED_FIFO,&p);}
static int s;static long end;static int v[40][200000],n[40];
static void add(int k,long ns){if(n[k]<200000)v[k][n[k]++]=ns/1000;}
static void*rx(void*_){rt();long m[3];struct sockaddr_in a;for(;;){socklen_t l=sizeof a;if(recvfrom(s,m,24,0,(void*)&a,&l)<24)continue;if(m[0]==0){m[0]=1;sendto(s,m,24,0,(void*)&a,l);}else add(2+m[1],now()-m[2]);}}
static void*sl(void*r){if(!r)rt();int c=sysconf(_SC_NPROCESSORS_ONLN);for(int i=0;now()<end;i++){if(!r&&i%4==0){cpu_set_t x;CPU_ZERO(&x);CPU_SET(i/4%c,&x);sched_setaffinity(0,sizeof x,&x);}long t=now();usleep(3000);add(r?1:0,now()-t-3000000);}return 0;}
static int cmp(const void*a,const void*b){return*(int*)a-*(int*)b;}
int main(int c,char**a){end=now()+atol(a[1])*1000000000L;s=socket(AF_INET,SOCK_DGRAM,0);struct sockaddr_in me={AF_INET,htons(7999)},p[30];bind(s,(void*)&me,sizeof me);
for(int i=2;i<c;i++){p[i-2]=me;memcpy(&p[i-2].sin_addr,gethostbyname(a[i])->h_addr,4);}
pthread_t t;pthread_create(&t,0,rx,0);pthread_create(&t,0,sl,0);pthread_create(&t,0,sl,&t);rt();
for(int i=0;now()<end;i++){if(c>2){long m[3]={0,i%(c-2),now()};sendto(s,m,24,0,(void*)&p[i%(c-2)],sizeof me);}usleep(10000);}
usleep(300000);for(int k=0;k<c;k++)if(n[k]){qsort(v[k],n[k],4,cmp);double m=0;for(int i=0;i<n[k];i++)m+=v[k][i];printf("%s mean %.0f:",k==0?"rt-sleep":k==1?"plain-sleep":a[k],m/n[k]);double q[]={0,.25,.5,.75,.9,.99,.999};for(int i=0;i<7;i++)printf(" %d",v[k][(int)(n[k]*q[i])]);printf("\n");}}
