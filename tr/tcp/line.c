#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <time.h>
#include <unistd.h>
#define N 16384
static struct { long due; int n; char *b; } q[N];
static long now(){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1000000000L+t.tv_nsec;}
int main(int c,char**v){long d=atof(v[1])*5e5,end=now()+60000000000L;double loss=atof(v[2])/100;int fd=open("/dev/net/tun",O_RDWR|O_NONBLOCK);struct ifreq r={0};r.ifr_flags=IFF_TUN|IFF_NO_PI;strcpy(r.ifr_name,"t0");if(ioctl(fd,TUNSETIFF,&r))return 1;
srand48(now());unsigned h=0,t=0;char b[9000];
while(now()<end){int n;while((n=read(fd,b,9000))>0){if(drand48()<loss||t-h==N||(b[0]>>4)!=4)continue;char x[4];memcpy(x,b+12,4);memcpy(b+12,b+16,4);memcpy(b+16,x,4);q[t%N].b=memcpy(malloc(n),b,n);q[t%N].n=n;q[t++%N].due=now()+d;}
while(h!=t&&q[h%N].due<=now()){if(write(fd,q[h%N].b,q[h%N].n)){}free(q[h++%N].b);}
long w=h==t?100000000:q[h%N].due-now();if(w<0)w=0;struct timespec s={0,w};struct pollfd p={fd,POLLIN};ppoll(&p,1,&s,0);}}
